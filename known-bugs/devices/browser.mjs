// `ssc demo --serve` in Chromium. It needs `chromium` (or $CHROMIUM), and installs puppeteer-core under $TMPDIR.
// The demo selects free ports for its replicas and its gateway; use a network namespace to isolate those.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { createRequire } from "node:module";
import net from "node:net";
import path from "node:path";
import {
  CACHE_DIRECTORY,
  Cluster,
  SSC,
  allocatePort,
  getTemporaryPath,
  startProcess,
  waitForReadyEvent,
  waitUntil,
} from "./harness.mjs";

export const HEALTHY_HEADER = "Every reply and event is verified in this browser";

async function startGatewayProxy(targetPort) {
  const proxy = { port: allocatePort(), connections: new Set(), isOffline: false };
  proxy.resetConnections = () => proxy.connections.forEach((connection) => connection.resetSockets());
  proxy.silenceConnections = () => proxy.connections.forEach((connection) => (connection.isSilent = true));
  proxy.setOffline = (isOffline) => (proxy.isOffline = isOffline) && proxy.resetConnections();
  const server = net.createServer({ noDelay: true }, (client) => {
    if (proxy.isOffline) return client.resetAndDestroy();
    const upstream = net.connect({ port: targetPort, host: "127.0.0.1", noDelay: true });
    const connection = { resetSockets: () => (client.destroyed || client.resetAndDestroy(), upstream.destroy()) };
    proxy.connections.add(connection);
    for (const [source, destination] of [
      [client, upstream],
      [upstream, client],
    ]) {
      source.on("error", () => {}).on("data", (chunk) => connection.isSilent || destination.write(chunk));
    }
    client.on("close", () => (proxy.connections.delete(connection), upstream.destroy()));
    upstream.on("close", () => connection.isSilent || client.end());
  });
  await new Promise((resolve) => server.listen(proxy.port, "127.0.0.1", resolve));
  return proxy;
}

export async function startDemo() {
  if (!fs.existsSync(path.join(CACHE_DIRECTORY, "node_modules/puppeteer-core"))) {
    execFileSync("npm", ["install", "--prefix", CACHE_DIRECTORY, "puppeteer-core@23"]);
  }
  const cluster = new Cluster();
  const child = startProcess(SSC, ["demo", "--serve", "--json", "--port", allocatePort()], {
    TMPDIR: getTemporaryPath(),
  });
  cluster.ready = await waitForReadyEvent(child);
  const directory = getTemporaryPath(fs.readdirSync(getTemporaryPath()).find((name) => name.startsWith("ssc-demo-")));
  Object.assign(cluster, {
    clusterFile: path.join(directory, "cluster.toml"),
    keyFile: path.join(directory, "developer.key"),
  });
  const configuration = await (await fetch(`${cluster.ready.app}/configuration.json`)).json();
  const gateway = new URL(configuration.gateway);
  const proxy = await startGatewayProxy(Number(gateway.port));
  const debugPort = allocatePort();
  const chromium = startProcess(process.env.CHROMIUM ?? "chromium", [
    "--headless",
    "--no-sandbox",
    "--disable-gpu",
    "--disable-background-networking",
    "--disable-component-update",
    "--no-proxy-server",
    "--disable-dev-shm-usage",
    `--user-data-dir=${getTemporaryPath("chromium")}`,
    `--remote-debugging-port=${debugPort}`,
    `--host-resolver-rules=MAP ${gateway.host} 127.0.0.1:${proxy.port}`,
    "about:blank",
  ]);
  await waitUntil("Chromium listens", () => chromium.errorText.includes("DevTools listening"));
  const puppeteer = createRequire(path.join(CACHE_DIRECTORY, "index.js"))("puppeteer-core");
  const browser = await puppeteer.connect({ browserURL: `http://127.0.0.1:${debugPort}` });
  const openTab = async (context, preparePage) => {
    const page = await context.newPage();
    await preparePage?.(page);
    await page.goto(cluster.ready.app);
    await waitForPage(
      page,
      "the page is current",
      (state) => state.header === HEALTHY_HEADER && /[1-9]/.test(state.balance),
    );
    return page;
  };
  return { cluster, configuration, proxy, browser, openTab, room: `beryl/room/${configuration.room}` };
}

export const readPage = (page) =>
  page.evaluate(() => {
    const listTexts = (selector) => [...document.querySelectorAll(selector)].map((element) => element.textContent);
    const selectors = ["#connection", "#balance", "#transfer-form output", "#chat-form output", "#warning"];
    const [header, balance, transfer, chatError, warning] = selectors.flatMap(listTexts);
    return {
      header,
      balance,
      transfer,
      chatError,
      warning,
      messages: listTexts("#messages p"),
      pending: listTexts("#pending-messages li"),
    };
  });
export const readKey = (page) => page.evaluate(() => document.querySelector("#public-key").textContent);
export const waitForPage = (page, description, predicate, timeoutMs) =>
  waitUntil(description, async () => predicate(await readPage(page)), timeoutMs);
export const waitForMessage = (page, text, timeoutMs) =>
  waitForPage(page, `the page shows "${text}"`, ({ messages }) => messages.includes(text), timeoutMs);

const submitForm = (page, form, values) =>
  page.evaluate(
    (form, values) => {
      for (const [name, value] of Object.entries(values)) document.querySelector(`input[name="${name}"]`).value = value;
      document.querySelector(`${form} button`).click();
    },
    form,
    values,
  );
export const sendMessage = (page, text) => submitForm(page, "#chat-form", { text });
export const sendTransfer = (page, recipient, amount) => submitForm(page, "#transfer-form", { recipient, amount });
