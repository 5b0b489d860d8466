package io.gemlog.runtime.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.gemlog.protocol.Address;
import io.gemlog.protocol.LogName;
import io.gemlog.protocol.tenant.RuleBucket;
import io.gemlog.protocol.tenant.TenantRule.Revocation;
import io.gemlog.protocol.tenant.TenantRules;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TokenKeysTest {
  private static final String SECRET = "0123456789abcdef0123456789abcdef";
  private static final String HEADER = "{'alg':'HS256','kid':'k1'}";
  private static final Address RECIPIENT = new Address("server-1", 7400);
  private static final AccessToken TOKEN =
      new AccessToken(
          "editor", List.of(Operation.READ), List.of("doc/", "é/"), Instant.ofEpochSecond(100));

  private final TokenKeys keys = TokenKeys.generate();
  @TempDir Path directory;

  @Test
  void tokenPermitsOnlyItsOperationsAndPrefixes() throws InvalidTokenException {
    AccessToken token = keys.verifyToken(keys.signToken(TOKEN), 0);

    assertThat(token.permits(Operation.READ, LogName.of("doc/7"))).isTrue();
    assertThat(token.permits(Operation.READ, LogName.of("é/7"))).isTrue();
    assertThat(token.permits(Operation.READ, LogName.of("doc"))).isFalse();
    assertThat(token.permits(Operation.APPEND, LogName.of("doc/7"))).isFalse();
    assertThat(token.permitsPrefix(Operation.READ, "doc/a")).isTrue();
    assertThat(token.permitsPrefix(Operation.READ, "")).isFalse();
    assertThat(token.permitsAdministration()).isFalse();
  }

  @Test
  void grantsPermitExactNamesAndDifferentOperations() throws Exception {
    String claims =
        """
        {'sub':'a','exp':9,'grants':[
          {'log':'doc/7','operations':['read','append']},
          {'prefix':'public/','operations':['read']},
          {'base':'chat/','log':['1','2'],'operations':['manage']}]}""";
    AccessToken token = readKeys("k1 " + SECRET).verifyToken(signJson(HEADER, claims), 0);

    assertThat(token.permits(Operation.APPEND, LogName.of("doc/7"))).isTrue();
    assertThat(token.permits(Operation.READ, LogName.of("doc/70"))).isFalse();
    assertThat(token.permitsPrefix(Operation.READ, "doc/7")).isFalse();
    assertThat(token.permitsPrefix(Operation.READ, "public/a")).isTrue();
    assertThat(token.permits(Operation.APPEND, LogName.of("public/a"))).isFalse();
    assertThat(token.permits(Operation.MANAGE, LogName.of("chat/2"))).isTrue();
    assertThat(token.permits(Operation.MANAGE, LogName.of("chat/"))).isFalse();
  }

  @Test
  void tokenHoldsHundredsOfNamesWithACommonBase() throws InvalidTokenException {
    List<String> logs =
        IntStream.range(100_000, 100_500).mapToObj(id -> "tenants/acme/documents/" + id).toList();
    List<Grant> grants = List.of(new Grant(logs, List.of(), List.of(Operation.READ)));
    var token = new AccessToken("a", List.of(), List.of(), grants, null, Instant.ofEpochSecond(9));

    assertThat(keys.verifyToken(keys.signToken(token), 0).getGrants()).isEqualTo(grants);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'log':'a','operations':['read']}                | grants is not a list
          [null]                                           | not an object
          [{'operations':['read']}]                        | either log or prefix
          [{'log':'a','prefix':'a','operations':['read']}] | either log or prefix
          [{'prefix':null,'operations':['read']}]          | field=prefix
          [{'log':'','operations':['read']}]               | log name is empty
          [{'log':'a'}]                                    | list of operations
          [{'log':'a','operations':['admin']}]             | operation=admin
          [{'prefix':'a','logs':['b'],'operations':[]}]    | unknown field=logs
          """)
  void malformedGrantInvalidatesTheToken(String grants, String expectedReason) throws Exception {
    TokenKeys shared = readKeys("k1 " + SECRET);
    String text = signJson(HEADER, "{'sub':'a','exp':9,'grants':" + grants + "}");

    assertThatThrownBy(() -> shared.verifyToken(text, 0)).hasMessageContaining(expectedReason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'sub':'a' | true",
        "'sub':'a','iat':4 | true",
        "'sub':'a','iat':4.9 | true",
        "'sub':'a','iat':5 | false",
        "'sub':'ab' | false"
      })
  void revocationCoversTheEarlierTokensOfItsSubject(String claims, boolean expected)
      throws Exception {
    RuleBucket revocation = TenantRules.EMPTY.createPut(new Revocation("a", 5_000));
    TenantRules rules = TenantRules.EMPTY.withBuckets(List.of(revocation), 1);
    TokenVerifier verifier = new TokenVerifier(readKeys("k1 " + SECRET), rules);
    String text = signJson(HEADER, "{'exp':9,'operations':[]," + claims + "}");

    assertThat(catchThrowable(() -> verifier.verifyToken(text, 6_000)) != null).isEqualTo(expected);
  }

  @Test
  void cachedTokenExpires() throws InvalidTokenException {
    String text = keys.signToken(TOKEN);
    keys.verifyToken(text, 99_999);

    assertThatThrownBy(() -> keys.verifyToken(text, 100_000)).hasMessageContaining("expired at");
  }

  @Test
  void tokenIsValidUntilItsKeyIsRemoved() throws InvalidTokenException {
    String text = keys.signToken(TOKEN);
    TokenKeys both = keys.withNewKey();

    assertThat(both.verifyToken(text, 0).getSubject()).isEqualTo("editor");
    assertThatThrownBy(() -> both.withoutKey(keys.getNewestId()).verifyToken(text, 0))
        .hasMessageContaining("key id");
    assertThatThrownBy(() -> keys.withoutKey(keys.getNewestId()))
        .hasMessageContaining("at least one key");
  }

  @Test
  void tokenFromAnotherIssuerIsAcceptedUnlessAltered() throws Exception {
    TokenKeys shared = readKeys("k1 " + SECRET);
    String claims = "{'sub':'a','exp':100,'operations':['admin']}";
    String[] parts = signJson("{'alg':'HS256','kid':'k1'}", claims).split("\\.", -1);

    assertThat(shared.verifyToken(String.join(".", parts), 0).permitsAdministration()).isTrue();
    parts[1] = encodeJson(claims.replace("100", "200"));
    assertThatThrownBy(() -> shared.verifyToken(String.join(".", parts), 0))
        .hasMessageContaining("signature is invalid");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          {'alg':'none','kid':'k1'}  | {'sub':'a','exp':9,'operations':[]}         | well-formed
          {'alg':'RS256','kid':'k1'} | {'sub':'a','exp':9,'operations':[]}         | signature
          {'alg':'HS256'}            | {'sub':'a','exp':9,'operations':[]}         | key id
          {'alg':'HS256','kid':'k1'} | {'sub':'a','operations':[]}                 | lacks
          {'alg':'HS256','kid':'k1'} | {'sub':'a','exp':9,'operations':['all']}    | operation=all
          {'alg':'HS256','kid':'k1'} | {'sub':'a','exp':9,'nbf':5,'operations':[]} | not valid before
          {'alg':'HS256','kid':'k1'} | {'sub':'a','exp':9,'aud':'x','operations':[]} | claim aud
          {'alg':'HS256','kid':'k1'} | {'sub':'a','exp':9,'aud':[],'operations':[]} | claim aud
          null                       | []                                          | well-formed
          """)
  void invalidTokenIsRefusedWithoutBeingQuoted(String header, String claims, String expectedReason)
      throws Exception {
    TokenKeys shared = readKeys("k1 " + SECRET);

    assertThatThrownBy(() -> shared.verifyToken(signJson(header, claims), 0))
        .isInstanceOf(InvalidTokenException.class)
        .hasMessageContaining(expectedReason)
        .hasMessageNotContaining(encodeJson(claims));
  }

  @ParameterizedTest
  @ValueSource(strings = {"'gemlog'", "'production'", "['billing','production']"})
  void audienceMayNameTheProductOrTheCluster(String audience) throws Exception {
    String claims = "{'sub':'a','exp':9,'operations':[],'aud':" + audience + "}";
    TokenKeys shared = readKeys("k1 " + SECRET).withClusterAudience("production");

    assertThat(shared.verifyToken(signJson("{'alg':'HS256','kid':'k1'}", claims), 0).getSubject())
        .isEqualTo("a");
  }

  @Test
  void keyFileMayBePastedOnWindows() throws Exception {
    String text = readKeys("k1 " + SECRET).signToken(TOKEN);
    TokenKeys pasted = readKeys("\uFEFF# Schlüssel\r\n  k1\u00A0" + SECRET + "\u00A0\r\n");

    assertThat(pasted.verifyToken(text, 0).getSubject()).isEqualTo("editor");
  }

  @Test
  void keyFileIsPrivateAndReloadsUnlessInvalid() throws IOException {
    Path file = directory.resolve("token.keys");
    keys.writeTo(file);
    Reloadable<TokenKeys> reloadable =
        new Reloadable<>(List.of(file), () -> TokenKeys.readFrom(file));
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");

    Files.writeString(file, SECRET);
    reloadable.reloadIfChanged();
    assertThat(reloadable.get().getIds()).isEqualTo(keys.getIds());
    assertThatThrownBy(() -> TokenKeys.readFrom(file))
        .hasMessageContaining("line 1")
        .hasMessageNotContaining(SECRET);

    keys.withNewKey().writeTo(file);
    reloadable.reloadIfChanged();
    assertThat(reloadable.get().getIds()).hasSize(2);
  }

  @Test
  void datagramNeedsAnySharedKeyAndItsOwnRecipient() {
    TokenKeys both = keys.withNewKey();
    TokenKeys newOnly = both.withoutKey(keys.getNewestId());
    ByteBuf datagram = Unpooled.buffer().writeLong(7);
    new DatagramAuthenticator(() -> both, RECIPIENT).appendTags(datagram, RECIPIENT);

    assertThat(isAccepted(keys, RECIPIENT, datagram.copy())).isTrue();
    assertThat(isAccepted(TokenKeys.generate(), RECIPIENT, datagram.copy())).isFalse();
    assertThat(isAccepted(both, new Address("server-2", 7400), datagram.copy())).isFalse();
    assertThat(isAccepted(both, RECIPIENT, datagram.copy().setLong(0, 8))).isFalse();
    assertThat(isAccepted(both, RECIPIENT, Unpooled.buffer().writeLong(0))).isFalse();
    assertThat(isAccepted(both, RECIPIENT, Unpooled.buffer())).isFalse();
    assertThat(isAccepted(newOnly, RECIPIENT, datagram)).isTrue();
    assertThat(datagram).isEqualTo(Unpooled.buffer().writeLong(7));
  }

  private static boolean isAccepted(TokenKeys keys, Address ownAddress, ByteBuf datagram) {
    return new DatagramAuthenticator(() -> keys, ownAddress).verifyAndRemoveTags(datagram);
  }

  private TokenKeys readKeys(String text) throws IOException {
    return TokenKeys.readFrom(Files.writeString(directory.resolve("shared.keys"), text));
  }

  private static String signJson(String header, String claims) throws GeneralSecurityException {
    String content = encodeJson(header) + "." + encodeJson(claims);
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(SECRET.getBytes(UTF_8), "HmacSHA256"));
    return content + "." + encodeBytes(mac.doFinal(content.getBytes(UTF_8)));
  }

  private static String encodeJson(String json) {
    return encodeBytes(json.replace('\'', '"').getBytes(UTF_8));
  }

  private static String encodeBytes(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }
}
