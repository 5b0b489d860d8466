# From the root of a checkout, after "./mvnw package":
#   docker build --file deploy/container/Dockerfile --tag gemlog:0.4.0 .
FROM eclipse-temurin:25-jre
ADD target/gemlog-*.tar.gz /opt/
RUN mv /opt/gemlog-* /opt/gemlog \
    && useradd --system --uid 7400 gemlog \
    && install --directory --owner gemlog /var/lib/gemlog
# The node's files are one level down, beside a volume's lost+found.
ENV PATH=/opt/gemlog/bin:$PATH GEMLOG_BIND_HOST=0.0.0.0 GEMLOG_DATA_DIRECTORY=/var/lib/gemlog/data
USER 7400
VOLUME /var/lib/gemlog
EXPOSE 7400/tcp 7400/udp 7401/tcp 7500/tcp
ENTRYPOINT ["gemlog-container"]
CMD ["server"]
