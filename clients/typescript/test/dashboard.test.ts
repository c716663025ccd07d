/** `ssc dashboard` in headless Chromium. `SSC_SCREENSHOT_DIRECTORY=DIRECTORY` saves a screenshot of each state. */

import assert from "node:assert/strict";
import { join } from "node:path";
import { type TestContext, after, test } from "node:test";
import { setTimeout as delay } from "node:timers/promises";

import { type Page, chromium } from "playwright-core";

import { Cluster, ROOT, startServer } from "./harness.js";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM!,
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"],
});
after(() => browser.close());
const cluster = await Cluster.startCluster("dev", "--groups=2", "--replicas=4");
after(() => cluster.stopCluster());
const dashboard = await startServer(cluster.directory, ["dashboard", "--listen=127.0.0.1:0", "--json"]);
after(dashboard.stopServer);
const url = new URL((JSON.parse(dashboard.line) as { dashboard: string }).dashboard);

const waitForText = (page: Page, selector: string, text: string | RegExp) =>
  page.locator(selector).filter({ hasText: text }).first().waitFor();

/** An uncaught error, a violation of the content security policy or a request to another origin fails the test. */
async function openPage(context: TestContext): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  const errors: string[] = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && errors.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url.origin) || errors.push(request.url()));
  context.after(async () => {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
    assert.deepEqual(errors, []);
  });
  page.setDefaultTimeout(120_000);
  return page;
}

async function saveScreenshot(page: Page, name: string): Promise<void> {
  const directory = process.env.SSC_SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

/** Points at a cell of the heat map, and returns whether it has the color of a stalled stream. */
async function inspectCell(page: Page, groupCount: number, source: number, destination: number): Promise<boolean> {
  const [canvas, axisWidth, margin] = [page.locator("canvas"), 26, 10];
  const cellWidth = ((await canvas.boundingBox())!.width - axisWidth - margin) / groupCount;
  const [x, y] = [destination, source].map((group) => axisWidth + (group + 0.3) * cellWidth) as [number, number];
  const [red, , blue] = await canvas.evaluate(
    (element: HTMLCanvasElement, { x, y }) => [...element.getContext("2d")!.getImageData(x, y, 1, 1).data],
    { x, y },
  );
  await canvas.hover({ position: { x, y } });
  return red! > 2 * blue!;
}

async function deployService(group: number): Promise<string> {
  for (let index = 0; ; index++) {
    const name = `dev/service-${index}`;
    const module = join(ROOT, "examples/modules/test-service.wasm");
    if ((await cluster.runCommand<{ group: number }>("deploy", name, module)).group === group) return name;
  }
}

test("the data needs the token", async (context) => {
  for (const headers of [undefined, { Authorization: "Bearer " }, { Authorization: `Bearer ${"0".repeat(32)}` }]) {
    assert.equal((await fetch(new URL("snapshot.json", url), { headers })).status, 401);
  }
  const page = await openPage(context);
  await page.goto(url.origin);
  await waitForText(page, "#verdict", "Wrong token");
  assert.equal(await page.locator("main").isVisible(), false);
});

test("the groups 0, 1 and 3 each have their tile, their replicas and their cells", async (context) => {
  const page = await openPage(context);
  await page.route("**/snapshot.json", async (route) => {
    const snapshot = (await (await route.fetch()).json()) as { groups: object[] };
    const groups = [0, 1, 3].map((group) => ({ ...snapshot.groups[0], group, has_details: true }));
    const problems = [{ severity: "warning", group: 3, message: "a problem" }];
    await route.fulfill({ json: { ...snapshot, groups, streams: [[0, 3, 5, 9000, true]], problems } });
  });
  await page.goto(url.href);
  await waitForText(page, "#updated", "Updated");
  assert.deepEqual(await page.locator("#groups button b").allInnerTexts(), ["Group 0", "Group 1", "Group 3"]);
  await waitForText(page, "#replicas h2", "Group 3");
  for (const group of ["Group 1", "Group 3"]) {
    await page.getByRole("button", { name: group }).click();
    await waitForText(page, "#replicas h2", group);
  }
  assert.equal(await inspectCell(page, 3, 0, 2), true);
  await waitForText(page, "output", /^group 0 → group 3: 5 messages/);
  assert.equal(await inspectCell(page, 3, 2, 1), false);
  await waitForText(page, "output", "group 3 → group 1: unused");
});

test("connections that the replicas have closed during a suspension are no outage", async () => {
  // A replica closes a connection that has been silent for this long.
  process.kill(dashboard.pid, "SIGSTOP");
  await delay(9000);
  process.kill(dashboard.pid, "SIGCONT");
  const headers = { Authorization: `Bearer ${url.hash.slice(1)}` };
  for (let count = 0; count < 15; count++, await delay(200)) {
    assert.doesNotMatch(
      await (await fetch(new URL("snapshot.json", url), { headers })).text(),
      /closed the connection/,
    );
  }
});

test("142 groups fit the page, a sync shows its progress, and text stays text", async (context) => {
  const markup = "<img src=x onerror=alert(1)>";
  type Snapshot = { groups: { replicas: { status: object }[] }[] };
  const page = await openPage(context);
  await page.route("**/snapshot.json", async (route) => {
    const snapshot = (await (await route.fetch()).json()) as Snapshot;
    const [template, indices] = [snapshot.groups[0]!, [...Array(142).keys()]];
    const replicas = Array.from({ length: 7 }, () => template.replicas[0]!);
    const groups = indices.map((group) => ({ ...template, group, serving_count: 7, quorum_size: 5, replicas }));
    const status = { ...replicas[0]!.status, phase: "syncing", sync: { total_bytes: 2 ** 31, missing_bytes: 2 ** 29 } };
    const syncingReplica = { ...replicas[0], replica: "9.6", status, synced_bytes_per_s: 2 ** 25 };
    groups[9]!.replicas = [...replicas.slice(1), syncingReplica];
    const streams = indices.flatMap((source) =>
      indices.filter((peer) => peer !== source).map((peer) => [source, peer, source % 5, 9000, peer === 141]),
    );
    const problems = [{ severity: "warning", group: 9, message: markup }];
    await route.fulfill({ json: { ...snapshot, groups, streams, problems } });
  });
  await page.goto(url.href);
  await waitForText(page, "#sync tr", /Replica 9\.6.*1\.5 GiB of 2\.0 GiB.*32\.0 MiB\/s.*16 s left/);
  await waitForText(page, "#problems li", markup);
  assert.equal(await page.locator("#groups button").count(), 142);
  const overflowCount = await page
    .locator("html, section, #groups button")
    .evaluateAll((elements) => elements.filter((element) => element.scrollWidth > element.clientWidth).length);
  assert.equal(overflowCount, 0);
  for (const selector of ["#groups", "canvas"]) {
    const { y, height } = (await page.locator(selector).boundingBox())!;
    assert.ok(y + height <= 900, `${selector} ends at ${y + height} px`);
  }
  await saveScreenshot(page, "142-groups");
  assert.equal(await inspectCell(page, 142, 73, 141), true);
  await waitForText(page, "output", "group 73 → group 141: 3 messages, the oldest 9.0 s old, stalled");
});

test("all problems are visible, an unknown backlog is not 0, and a refresh keeps the selection", async (context) => {
  const page = await openPage(context);
  let refreshCount = 0;
  await page.route("**/snapshot.json", async (route) => {
    const snapshot = (await (await route.fetch()).json()) as { groups: object[] };
    const groups = snapshot.groups.map((group) => ({ ...group, has_details: false }));
    const messages = [...Array(250).keys()].map((index) => `problem ${index} in refresh ${refreshCount}`);
    const problems = messages.map((message) => ({ severity: "warning", group: 0, message }));
    refreshCount++;
    await route.fulfill({ json: { ...snapshot, groups, streams: [], problems } });
  });
  await page.goto(url.href);
  await waitForText(page, "#totals", "Stream backlogunknown");
  const list = page.locator("#problems ul");
  assert.deepEqual(await list.evaluate((it) => [it.children.length, it.scrollHeight - it.clientHeight]), [250, 0]);
  await list.locator("li").first().selectText();
  const readSelection = () => page.evaluate(() => String(getSelection()));
  const selection = await readSelection();
  await waitForText(page, "#problems li", new RegExp(`problem 9 in refresh ${refreshCount + 1}$`));
  assert.match(selection, /problem 0 in refresh/);
  assert.equal(await readSelection(), selection);
});

test("the whole name of a service is visible, also on a phone", async (context) => {
  const page = await openPage(context);
  const names = ["beryl/profile/10", "beryl/profile/11", `shop/${"x".repeat(120)}/12`];
  const load = { group: 1, transactions_per_s: 12_345, queued_call_count: 0, fuel_per_s: 1e9 };
  await page.route("**/snapshot.json", async (route) => {
    const snapshot = (await (await route.fetch()).json()) as object;
    await route.fulfill({ json: { ...snapshot, services: names.map((service) => ({ service, ...load })) } });
  });
  await page.goto(url.href);
  await waitForText(page, "#services tr", names[2]!);
  for (const width of [1440, 390]) {
    await page.setViewportSize({ width, height: 900 });
    const areClipped = await page
      .locator("html, #services, #services .name")
      .evaluateAll((elements) => elements.map((element) => element.scrollWidth > element.clientWidth));
    assert.deepEqual(areClipped, Array(5).fill(false), `at ${width} px`);
  }
  await page.reload();
  await waitForText(page, "#services tr", names[2]!);
  await saveScreenshot(page, "phone");
});

test("selected text follows the cluster, and a silent connection is reported", async (context) => {
  const page = await openPage(context);
  let [servingCount, isSilent] = [4, false];
  await page.route("**/snapshot.json", async (route) => {
    if (isSilent) return;
    const snapshot = (await (await route.fetch()).json()) as { groups: object[] };
    const groups = snapshot.groups.map((group) => ({ ...group, serving_count: servingCount }));
    const problems = servingCount < 4 ? [{ severity: "critical", group: 0, message: `${servingCount} serve` }] : [];
    await route.fulfill({ json: { ...snapshot, groups, problems } });
  });
  await page.goto(url.href);
  await waitForText(page, "#verdict", "Healthy");
  await page.locator("body").selectText();
  servingCount = 2;
  await waitForText(page, "#problems li", "2 serve");
  assert.doesNotMatch(await page.locator("body").innerText(), /Healthy|0 problems|4 of 4|8 of 8/i);
  await page.locator("body").selectText();
  servingCount = 1;
  await waitForText(page, "#problems li", "1 serve");
  isSilent = true;
  await waitForText(page, "#verdict", "ssc dashboard does not answer");
});

test("the page follows a cluster from health to a lost quorum", async (context) => {
  const page = await openPage(context);
  const [caller, callee] = [await deployService(0), await deployService(1)];
  await page.goto(url.href);
  await cluster.runCommand("call", caller, "append_to_all", JSON.stringify([[callee], 200]));
  await waitForText(page, "#services tr", callee);
  await waitForText(page, "#verdict", "Healthy");
  await waitForText(page, "#totals", "Replicas serving8 of 8");
  await saveScreenshot(page, "healthy");
  assert.equal(await inspectCell(page, 2, 0, 1), false);

  for (const { pid } of cluster.ready.replicas.slice(6)) process.kill(pid, "SIGKILL");
  await cluster.runCommand("call", caller, "send_one_way", JSON.stringify([callee, "record_caller"]));
  await waitForText(page, "#problems li", "group 1 has no quorum");
  await waitForText(page, "#problems li", "streams to group 1 from group 0 are stalled");
  await waitForText(page, "#replicas tr", /^1\.3.*unreachable/);
  assert.equal(await page.locator("#groups .critical .unreachable").count(), 2);
  await page.mouse.move(0, 0);
  await waitForText(page, "output", "Largest: group 0 → group 1");
  await saveScreenshot(page, "lost-quorum");
  assert.equal(await inspectCell(page, 2, 0, 1), true);
  await page.getByTitle("Group 0: 4 of 4 replicas serving").click();
  await waitForText(page, "#replicas tr", /^0\.\dleader/);

  await dashboard.stopServer();
  await waitForText(page, "#verdict", "ssc dashboard does not answer");
});
