import { execFile, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { get } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { StatefulSet } from "kubernetes-models/apps/v1";
import { PodDisruptionBudget } from "kubernetes-models/policy/v1";
import { ConfigMap, Service } from "kubernetes-models/v1";
import { expect, onTestFinished, test } from "vitest";
import { parseAllDocuments } from "yaml";

const ROOT = fileURLToPath(new URL("../..", import.meta.url));
const DOMAIN = "gemlog.svc.cluster.local";
const MODELS = { ConfigMap, PodDisruptionBudget, Service, StatefulSet };

const resources = parseAllDocuments(
  readFileSync(join(ROOT, "deploy/container/kubernetes.yaml"), "utf8"),
).map((document) => document.toJS() as { kind: keyof typeof MODELS });

function selectResources<T>(kind: keyof typeof MODELS): T[] {
  return resources.filter((resource) => resource.kind === kind) as T[];
}

test("every resource matches its schema", () => {
  expect(resources).toHaveLength(8);
  for (const resource of resources) {
    new MODELS[resource.kind](resource as never).validate();
  }
});

test("pods start and resolve each other before any is ready", () => {
  const services = selectResources<Service>("Service");
  for (const { spec } of selectResources<StatefulSet>("StatefulSet")) {
    expect(spec!.podManagementPolicy).toBe("Parallel");
    expect(
      services.find(({ metadata }) => metadata!.name === spec!.serviceName),
    ).toMatchObject({ spec: { publishNotReadyAddresses: true } });
  }
});

test("the pods' commands and variables form a ready cluster", async () => {
  const directory = await mkdtemp(join(tmpdir(), "gemlog-kubernetes-"));
  const nodes: ChildProcess[] = [];
  onTestFinished(async () => {
    await Promise.all(
      nodes
        .filter((node) => node.kill("SIGKILL"))
        .map((node) => once(node, "exit")),
    );
    await rm(directory, { recursive: true });
  });
  // Each pod gets a loopback address of its own.
  const pods = selectResources<StatefulSet>("StatefulSet").flatMap(
    ({ spec }, setIndex) =>
      Array.from({ length: spec!.replicas! }, (_, ordinal) => ({
        name: `${spec!.serviceName}-${ordinal}`,
        hostName: `${spec!.serviceName}-${ordinal}.${spec!.serviceName}.${DOMAIN}`,
        ipAddress: `127.${1 + (process.pid % 250)}.${setIndex + 1}.${ordinal + 1}`,
        container: spec!.template.spec!.containers[0],
      })),
  );
  const hostsFile = join(directory, "hosts");
  await writeFile(
    hostsFile,
    pods.map((pod) => `${pod.ipAddress} ${pod.hostName}\n`).join(""),
  );
  const environment: NodeJS.ProcessEnv = {
    ...process.env,
    PATH: `${ROOT}:${process.env.PATH}`,
    GEMLOG_JAVA_OPTIONS: `-Xmx384m -Djdk.net.hosts.file=${hostsFile}`,
    GEMLOG_HTTP_PORT: "tcp://10.0.0.11:443", // The link of the Service gemlog-http.
  };
  for (const [name, value] of Object.entries(
    selectResources<ConfigMap>("ConfigMap")[0].data!,
  )) {
    environment[name] = value.replace("/etc/gemlog", directory);
  }
  const runScript = (script: string) =>
    promisify(execFile)("bash", ["-ec", script], {
      cwd: directory,
      env: environment,
    });
  const [credentialsScript, clusterScript] = [
    ...readFileSync(join(ROOT, "docs/deployment.md"), "utf8")
      .split("## Kubernetes")[1]
      .matchAll(/```sh\n(.*?)```/gs),
  ].map((match) => match[1]);

  await runScript(credentialsScript);
  for (const { name, ipAddress, container } of pods) {
    const address = container.env!.find(
      (variable) => variable.name === "GEMLOG_ADDRESS",
    )!;
    nodes.push(
      spawn(
        join(ROOT, "deploy/container/gemlog-container"),
        container.args ?? [],
        {
          stdio: "ignore",
          env: {
            ...environment,
            POD_NAME: name,
            GEMLOG_ADDRESS: address.value!.replace("$(POD_NAME)", name),
            GEMLOG_BIND_HOST: ipAddress,
            GEMLOG_DATA_DIRECTORY: join(directory, name),
          },
        },
      ),
    );
  }
  const probeUrls = pods.map(({ ipAddress, container }) => {
    const { path, port } = container.readinessProbe!.httpGet!;
    const { containerPort } = container.ports!.find(
      ({ name }) => name === port,
    )!;
    return `https://${ipAddress}:${containerPort}${path}`;
  });
  const waitForProbes = async (status: number, timeout: number) => {
    for (const url of probeUrls) {
      await expect.poll(() => probeUrl(url), { timeout }).toBe(status);
    }
  };
  expect(probeUrls).toHaveLength(7);
  await waitForProbes(503, 120_000);

  // As in a pod, the command's standard input is a pipe.
  await runScript(
    `cat admin.token | ${/sh -c '.*'/s.exec(clusterScript)![0].replace(/'$/, " --timeout 120'")}`,
  );

  await waitForProbes(200, 60_000);
}, 240_000);

/** Like the kubelet, it addresses the pod's IP address, and verifies no certificate. */
function probeUrl(url: string): Promise<number | undefined> {
  return new Promise((resolve, reject) => {
    get(url, { rejectUnauthorized: false, agent: false }, (response) => {
      resolve(response.resume().statusCode);
    }).on("error", reject);
  });
}
