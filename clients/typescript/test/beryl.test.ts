/** The Beryl web app of `ssc demo --serve`, in headless Chromium. `SSC_SCREENSHOT=FILE.png` saves a screenshot. */

import assert from "node:assert/strict";
import { type TestContext, after, test } from "node:test";

import { type Browser, type Page, type Request, chromium } from "playwright-core";
import { Client, SigningKey, routeService } from "ssc-client";

import type { Configuration } from "../beryl/beryl.js";
import { ProfileCalls } from "../beryl/bindings/profile.js";
import { Cluster, startEventProxy, waitUntil } from "./harness.js";
import { startTcpProxy } from "./tcp_proxy.js";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM!,
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"],
});
after(() => browser.close());
const cluster = await Cluster.startCluster("demo", "--serve", "--port=0");
after(() => cluster.stopCluster());
const configuration = (await (await fetch(new URL("configuration.json", cluster.ready.app))).json()) as Configuration;
const roomGroup = await routeService(configuration.cluster_keys, `beryl/room/${configuration.room}`);

const waitForText = (page: Page, selector: string, text: string | RegExp) =>
  page.locator(selector).getByText(text, { exact: true }).first().waitFor();
const readKey = (page: Page) => page.locator("#public-key").innerText();

/** Opens the app as a new user. An uncaught error or a violation of the content security policy fails the test. */
async function openApp(
  context: TestContext,
  eventProxy?: string,
  owner: Pick<Browser, "newPage"> = browser,
): Promise<Page> {
  const page = await owner.newPage({ viewport: { width: 1120, height: 720 } });
  const errors: string[] = [];
  page.on("pageerror", (error) => errors.push(error.message));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && errors.push(message.text()));
  context.after(async () => {
    await page.unrouteAll({ behavior: "ignoreErrors" });
    await page.close();
    assert.deepEqual(errors, []);
  });
  page.setDefaultTimeout(120_000);
  if (eventProxy) {
    await page.route("**/v1/subscriptions*", (route) =>
      route.continue({ url: route.request().url().replace(cluster.ready.gateway, eventProxy) }),
    );
  }
  await page.goto(cluster.ready.app);
  await waitForText(page, "#balance", "1,000");
  return page;
}

async function submitField(page: Page, label: string, text: string): Promise<void> {
  await page.getByLabel(label).fill(text);
  await page.getByLabel(label).press("Enter");
}

async function sendMessage(page: Page, text: string): Promise<void> {
  await submitField(page, "Message", text);
  await waitForText(page, "#messages", text);
}

async function submitTransfer(sender: Page, recipient: Page, amount: number): Promise<void> {
  await sender.getByLabel("Recipient").fill(await readKey(recipient));
  await submitField(sender, "Amount", String(amount));
}

const waitForTransfer = (page: Page, amount: number) =>
  waitForText(page, "#transfer-form output", new RegExp(`^Transferred ${amount},`));

test("a room counts as empty only while it answers", async (context) => {
  const page = await openApp(context);
  await waitForText(page, "#chat", /^No messages yet/);
  await page.route(`**/v1/*?group=${roomGroup}`, (route) => route.fulfill({ status: 400, body: "raw text" }));
  await page.reload();
  await waitForText(page, "#chat", /^The messages cannot be loaded/);
  assert.doesNotMatch(await page.locator("body").innerText(), /No messages|raw text|400/);
});

test("the forms take what the page prints, and lose no input", async (context) => {
  const [alice, bob] = [await openApp(context), await openApp(context)];
  await alice.getByLabel("Recipient").fill(`${await readKey(bob)} `);
  await submitField(alice, "Amount", "1,001");
  await waitForText(alice, "#transfer-form output", "The balance is too low.");
  assert.equal(await alice.getByLabel("Amount").inputValue(), "1,001");
  await submitField(alice, "Amount", "1,000");
  await waitForTransfer(alice, 1000);
  const isValidated = await alice.locator("#transfer-form").evaluate((form) => {
    let hasInvalidEvent = false;
    form.addEventListener("invalid", () => (hasInvalidEvent = true), { capture: true });
    form.querySelector("button")!.dispatchEvent(new MouseEvent("click", { detail: 2, cancelable: true }));
    return hasInvalidEvent;
  });
  assert.equal(isValidated, false);

  await alice.getByLabel("Message").focus();
  await alice.keyboard.insertText("a".repeat(1001));
  await alice.keyboard.press("Enter");
  assert.equal((await alice.locator("#chat-form input:invalid").inputValue()).length, 1001);
});

test("a new user sees no balance before the grant, and sees why its own group does not answer", async (context) => {
  const page = await browser.newPage();
  context.after(() => page.close());
  page.setDefaultTimeout(120_000);
  await page.route("**/grants/*", () => {});
  await page.goto(cluster.ready.app);
  await waitForText(page, "#connection", /^Every reply/);
  assert.equal(await page.locator("#balance").innerText(), "–");
  await page.route("**/v1/**", () => {});
  await page.reload();
  await waitForText(page, "#connection", /The balance is not up to date/);
});

test("two users set names, chat and transfer", async (context) => {
  const [alice, bob] = [await openApp(context), await openApp(context)];
  for (const [page, name] of [
    [alice, "Alice"],
    [bob, "Bob"],
  ] as const) {
    await submitField(page, "Display name", name);
    await waitForText(page, "#profile-form output", "Saved.");
  }
  await sendMessage(alice, "Thanks for the tickets! What do I owe you?");
  await sendMessage(
    bob,
    "250 for both. This message is longer than the 64 bytes of a preview, and it arrives in full.",
  );
  await alice.getByRole("button", { name: "Bob" }).click();
  await submitField(alice, "Amount", "250");
  await waitForTransfer(alice, 250);
  await waitForText(bob, "#balance", "1,250");
  await sendMessage(alice, "Sent.");
  await waitForText(alice, "#balance", "750");
  if (process.env.SSC_SCREENSHOT) await alice.screenshot({ path: process.env.SSC_SCREENSHOT });

  await submitTransfer(alice, bob, 751);
  await waitForText(alice, "#transfer-form output", "The balance is too low.");
  for (const label of ["Amount", "Display name"]) await alice.getByLabel(label).fill("7");
  assert.deepEqual(await alice.locator("output").allInnerTexts(), ["", "", ""]);
  const key = await readKey(alice);
  await alice.reload();
  await waitForText(alice, "#balance", "750");
  assert.deepEqual([await readKey(alice), await alice.getByLabel("Display name").inputValue()], [key, "Alice"]);
});

test("the text of users stays text", async (context) => {
  const page = await openApp(context);
  const [name, text] = ["<b>name</b>", `<img src="x" onerror="document.title = 'changed'"> &amp; é🙂`];
  await submitField(page, "Display name", name);
  await waitForText(page, "#profile-form output", "Saved.");
  await sendMessage(page, text);
  await waitForText(page, "#messages bdi", name);
  assert.deepEqual([await page.locator("img, b").count(), await page.title()], [0, "Beryl"]);
});

test("a reply that the gateway alters is never shown", async (context) => {
  const page = await openApp(context);
  const [trueName, falseName] = ["Name 100", "Name 900"];
  await submitField(page, "Display name", trueName);
  await waitForText(page, "#profile-form output", "Saved.");
  let alteredCount = 0;
  const alteredThreeTimes = new Promise<void>((resolve) => {
    void page.route(`${cluster.ready.gateway}/v1/requests*`, async (route) => {
      const response = await route.fetch();
      const body = await response.body();
      const offset = body.indexOf(trueName);
      if (offset >= 0) body.write(falseName, offset);
      await route.fulfill({ response, body });
      if (offset >= 0 && ++alteredCount === 3) resolve();
    });
  });
  await sendMessage(page, "Who wrote this?");
  await alteredThreeTimes;
  await waitForText(page, "#warning", /did not certify/);
  assert.equal(await page.getByText(/Name \d+/).count(), 0);
  await page.unrouteAll({ behavior: "wait" });
  await waitForText(page, "#messages", trueName);
  assert.equal(await page.getByText(falseName).count(), 0);
});

test("the chat is live, and an event that the gateway alters is never shown", async (context) => {
  const [trueText, falseText] = ["Pay 100 to Alice", "Pay 900 to Alice"];
  const alteredIndices: number[] = [];
  let resumeProxy = () => {};
  const proxy = await startEventProxy(context, cluster.ready.gateway, async (frame, index) => {
    const offset = frame.indexOf(trueText);
    if (offset < 0) return [frame];
    // After the event and two grants, the proxy waits for the test and then relays the truth.
    if (alteredIndices.length < 3 && alteredIndices.push(index)) frame.write(falseText, offset);
    else await new Promise<void>((resolve) => (resumeProxy = resolve));
    return [frame];
  });
  const [alice, bob] = [await openApp(context), await openApp(context, proxy)];
  await sendMessage(bob, "Subscribed.");
  let roomQueryCount = 0;
  bob.on("request", (request) => (roomQueryCount += Number(!!request.postDataBuffer()?.includes("get_entry"))));
  await sendMessage(alice, "This arrives as an event.");
  await waitForText(bob, "#messages", "This arrives as an event.");
  await sendMessage(alice, trueText);
  await waitForText(bob, "#warning", /did not certify/);
  await waitUntil(() => alteredIndices.length === 3);
  assert.equal(await bob.getByText(/Pay \d+ to Alice/).count(), 0);
  const timer = setInterval(() => resumeProxy(), 50);
  context.after(() => clearInterval(timer));
  await waitForText(bob, "#messages", trueText);
  assert.deepEqual([await bob.getByText(/Pay \d+ to Alice/).count(), roomQueryCount], [1, 0]);
  assert.ok(alteredIndices[0]! > 0, "the first altered frame is a live event");
});

test("a transfer whose reply is lost runs once, also after a reload", async (context) => {
  const [alice, bob] = [await openApp(context), await openApp(context)];
  await alice.route(`${cluster.ready.gateway}/**`, async (route) => {
    if (!route.request().postDataBuffer()?.includes("transfer")) return route.continue();
    await route.fetch();
    await route.abort();
  });
  await submitTransfer(alice, bob, 10);
  await waitForText(bob, "#balance", "1,010");
  await alice.goto("about:blank");
  await alice.unrouteAll({ behavior: "ignoreErrors" });
  await alice.goto(cluster.ready.app);
  await waitForTransfer(alice, 10);
  await submitTransfer(alice, bob, 1);
  await waitForText(bob, "#balance", "1,011");
  await waitForText(alice, "#balance", "989");
});

test("a transfer to a mistyped key is refused", async (context) => {
  const [alice, bob] = [await openApp(context), await openApp(context)];
  await alice.getByLabel("Recipient").fill((await readKey(bob)).replace(/.$/, (digit) => (digit === "0" ? "1" : "0")));
  await submitField(alice, "Amount", "50");
  await waitForText(alice, "#transfer-form output", /no such user/);
  await submitTransfer(alice, bob, 1);
  await waitForText(alice, "#balance", "999");
});

test("messages whose request or reply is lost appear once and in order, also after a reload", async (context) => {
  const [alice, bob] = [await openApp(context), await openApp(context)];
  await alice.route(`${cluster.ready.gateway}/**`, async (route) => {
    if (!route.request().postDataBuffer()?.includes("send_chat")) return route.continue();
    await route.fetch();
    await route.abort("connectionreset");
  });
  const texts = ["reply lost", "never sent", "still typing"];
  await alice.getByLabel("Message").pressSequentially(texts.join("\n"));
  assert.equal(await alice.getByLabel("Message").inputValue(), "still typing");
  await waitForText(bob, "#messages", "reply lost");
  await waitForText(alice, "#pending-messages", "never sent");
  await alice.goto("about:blank");
  await alice.unrouteAll({ behavior: "ignoreErrors" });
  await alice.goto(cluster.ready.app);
  await sendMessage(alice, "still typing");
  const shownTexts = await alice.locator("#messages p").allInnerTexts();
  assert.deepEqual(
    shownTexts.filter((text) => texts.includes(text)),
    texts,
  );
});

test("a page that is loaded during an outage starts after it", async (context) => {
  const page = await browser.newPage();
  context.after(() => page.close());
  page.setDefaultTimeout(120_000);
  await page.clock.install();
  await page.route(/\/(v1|grants)\//, (route) => route.abort("connectionreset"));
  await page.goto(cluster.ready.app);
  await waitForText(page, "#connection", /^Retrying/);
  await page.clock.fastForward(120_000);
  await page.waitForRequest(/\/v1\//);
  await page.waitForRequest(/\/grants\//);
  await page.clock.setSystemTime(Date.now());
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await waitForText(page, "#balance", "1,000");
  await sendMessage(page, "Started late.");
});

async function findProfile(page: Page): Promise<string> {
  const firstByte = parseInt((await readKey(page)).slice(0, 2), 16);
  return `beryl/profile/${configuration.profiles[firstByte % configuration.profiles.length]}`;
}

/** Opens the app as a user whose profile service is not in the group of the room. */
async function openAppOutsideRoomGroup(context: TestContext): Promise<Page> {
  for (;;) {
    const page = await openApp(context);
    if ((await routeService(configuration.cluster_keys, await findProfile(page))) !== roomGroup) return page;
    await page.goto("about:blank");
  }
}

/** Opens `count` tabs of one user. */
async function openTabs(context: TestContext, count: number): Promise<Page[]> {
  const [owner, tabs] = [await browser.newContext(), [] as Page[]];
  while (tabs.length < count) tabs.push(await openApp(context, undefined, { newPage: () => owner.newPage() }));
  return tabs;
}

test("a reload finishes transfers that wait for the check of their recipient, also those of two tabs", async (context) => {
  const [tabs, bob] = [await openTabs(context, 2), await openApp(context)];
  for (const [index, tab] of tabs.entries()) {
    await tab.route(`${cluster.ready.gateway}/**`, (route) =>
      route.request().postDataBuffer()?.includes("has_account") ? route.abort() : route.continue(),
    );
    await submitTransfer(tab, bob, 10 ** index);
    await waitForText(tab, "#transfer-form output", "Waiting for the certificate…");
  }
  for (const tab of tabs) await tab.goto("about:blank");
  await tabs[0]!.unrouteAll({ behavior: "ignoreErrors" });
  await tabs[0]!.goto(cluster.ready.app);
  await waitForText(tabs[0]!, "#transfer-form output", /^Transferred 1,.* Transferred 10,/);
  await waitForText(bob, "#balance", "1,011");
});

test("while the room has no quorum, the header says so, and messages stay pending", async (context) => {
  const bob = await openAppOutsideRoomGroup(context);
  let refusalCount = 0;
  await bob.route(`${cluster.ready.gateway}/**`, async (route) => {
    if (!route.request().postDataBuffer()?.includes("send_chat")) return route.continue();
    const response = await route.fetch();
    refusalCount += Number((await response.body()).includes("Refused"));
    await route.fulfill({ response });
  });
  const members = cluster.ready.replicas.filter(({ replica }) => replica.startsWith(`${roomGroup}.`));
  const signalMembers = (signal: string) => members.forEach(({ pid }) => process.kill(pid, signal));
  context.after(() => signalMembers("SIGCONT"));
  signalMembers("SIGSTOP");

  await waitForText(bob, "#connection", /The chat is not up to date/);
  for (let pollCount = 0; pollCount < 3; pollCount++) {
    await bob.waitForRequest((request) => !!request.postDataBuffer()?.includes("get_balance"));
    assert.match(await bob.locator("#connection").innerText(), /The chat is not up to date/);
  }
  // The profile's group refuses calls once an earlier one has stalled.
  const signer = await SigningKey.generateKey();
  const client = new Client({
    clusterKeys: configuration.cluster_keys,
    gateways: [cluster.ready.gateway],
    signer,
    timeoutMs: 3000,
  });
  const probe = new ProfileCalls(await findProfile(bob)).sendChat(0n, configuration.room, new Uint8Array());
  const isRefused = () =>
    client.update(probe).then(
      (reply) => "Ok" in reply && reply.Ok.room === "Refused",
      () => false,
    );
  for (let probeCount = 0; !(await isRefused()); probeCount++) assert.ok(probeCount < 40, "no call was refused");

  const texts = ["outage 1", "outage 2", "outage 3"];
  for (const text of texts) await submitField(bob, "Message", text);
  await waitUntil(() => refusalCount >= 2);
  await waitForText(bob, "#pending-messages", "outage 3");
  assert.deepEqual(await bob.locator("#pending-messages li").allInnerTexts(), texts);
  signalMembers("SIGCONT");
  await waitForText(bob, "#messages", "outage 3");
  assert.deepEqual(await bob.locator("#messages p", { hasText: "outage" }).allInnerTexts(), texts);
  await waitForText(bob, "#connection", /^Every reply/);
});

test("seven tabs share one subscription, and another tab takes it over", async (context) => {
  const [tabs, bob] = [await openTabs(context, 7), await openApp(context)];
  const subscribers = new Set<Page>();
  for (const tab of tabs.slice(1)) {
    tab.on("request", (request) => request.url().includes("/v1/subscriptions") && subscribers.add(tab));
    await tab.reload();
  }
  await sendMessage(tabs[6]!, "From the seventh tab.");
  for (const tab of tabs) await waitForText(tab, "#messages", "From the seventh tab.");
  assert.equal(subscribers.size, 0);
  await tabs.shift()!.goto("about:blank");
  await waitUntil(() => subscribers.size > 0);
  await sendMessage(bob, "To the other tabs.");
  for (const tab of tabs) await waitForText(tab, "#messages", "To the other tabs.");
  assert.equal(subscribers.size, 1);
});

test("the chat continues after its connection is reset, and reports and replaces a silent one", async (context) => {
  const proxy = await startTcpProxy(context, cluster.ready.gateway);
  const [alice, bob] = [await openApp(context), await openApp(context, proxy.url)];
  await sendMessage(bob, "connection open");
  assert.ok(proxy.resetConnections() > 0);
  await sendMessage(bob, "connection reset");
  proxy.silenceConnections();
  await sendMessage(alice, "connection silent");
  await waitForText(bob, "#connection", /The chat is not up to date: messages are late/);
  proxy.resumeRelay();
  await waitForText(bob, "#messages", "connection silent");
  await waitForText(bob, "#connection", /^Every reply/);
  const texts = await bob.locator("#messages p", { hasText: "connection" }).allInnerTexts();
  assert.deepEqual(texts, ["connection open", "connection reset", "connection silent"]);
});

test("a transfer whose connection dies silently runs once", async (context) => {
  const [alice, bob] = [await openApp(context), await openApp(context)];
  let attemptCount = 0;
  await alice.route(`${cluster.ready.gateway}/**`, (route) =>
    route.request().postDataBuffer()?.includes("transfer") && ++attemptCount === 1 ? route.fetch() : route.continue(),
  );
  await submitTransfer(alice, bob, 10);
  await waitForTransfer(alice, 10);
  assert.ok(attemptCount > 1);
  await submitTransfer(alice, bob, 1);
  await waitForText(bob, "#balance", "1,011");
});

test("all tabs follow a room that is replaced with an earlier export", async (context) => {
  const [tabs, room] = [await openTabs(context, 2), `beryl/room/${configuration.room}`];
  await cluster.runCommand("service", "export", room, "room.state", `--key=${cluster.ready.key}`);
  for (const [index, tab] of tabs.entries()) await sendMessage(tab, `After the export ${index}.`);
  await cluster.runCommand("service", "import", room, "room.state", "--replace", `--key=${cluster.ready.key}`);
  await submitField(tabs[0]!, "Message", "After the import.");
  for (const tab of tabs) {
    await waitForText(tab, "#messages", "After the import.");
    assert.equal(await tab.getByText("After the export").count(), 0);
  }
});

test("a tab follows a replacement of the room that the subscribing tab never noticed", async (context) => {
  const [owner, room] = [await browser.newContext(), `beryl/room/${configuration.room}`];
  const proxy = await startTcpProxy(context, cluster.ready.gateway);
  const openTab = (eventProxy?: string) => openApp(context, eventProxy, { newPage: () => owner.newPage() });
  const [subscriber, ...tabs] = [await openTab(proxy.url), await openTab(), await openTab()];
  await cluster.runCommand("service", "export", room, "unnoticed.state", `--key=${cluster.ready.key}`);
  await sendMessage(subscriber, "Removed by the import.");
  for (const tab of tabs) await waitForText(tab, "#messages", "Removed by the import.");
  proxy.silenceConnections();
  await cluster.runCommand("service", "import", room, "unnoticed.state", "--replace", `--key=${cluster.ready.key}`);
  await waitForText(tabs[0], "#connection", /The chat is not up to date: the room was replaced/);
  await subscriber.goto("about:blank");
  await submitField(tabs[0], "Message", "In the imported room.");
  for (const tab of tabs) {
    await waitForText(tab, "#messages", "In the imported room.");
    assert.equal(await tab.locator("#messages").getByText("Removed by the import.").count(), 0);
  }
});

test("a reload finishes a message and a transfer although the clock is a day behind", async (context) => {
  const [alice, bob] = [await openApp(context), await openApp(context)];
  await alice.addInitScript("{ const readTimeMs = Date.now; Date.now = () => readTimeMs() - 86_400_000; }");
  await alice.reload();
  await submitField(alice, "Display name", "Late");
  await waitForText(alice, "#profile-form output", "Saved.");
  let isOffline = true;
  await alice.route(`${cluster.ready.gateway}/**`, (route) => (isOffline ? route.abort() : route.continue()));
  await submitField(alice, "Message", "A day behind.");
  await waitForText(alice, "#pending-messages", "A day behind.");
  await submitTransfer(alice, bob, 30);
  await waitForText(alice, "#transfer-form output", "Waiting for the certificate…");
  await alice.reload();
  await waitForText(alice, "#connection", /The chat is not up to date/);
  await waitForText(alice, "#transfer-form", `Sending 30 to ${(await readKey(bob)).slice(0, 8)}`);
  isOffline = false;
  await waitForTransfer(alice, 30);
  await waitForText(bob, "#messages", "A day behind.");
});

test("the balance stays current while the name of an author is unavailable", async (context) => {
  const [alice, bob] = [await openApp(context), await openApp(context)];
  let [nameRequestCount, balanceRequestCount] = [0, 0];
  await alice.route(`${cluster.ready.gateway}/**`, (route) => {
    const body = route.request().postDataBuffer();
    if (body?.includes("get_profile")) return void nameRequestCount++;
    if (nameRequestCount > 0 && body?.includes("get_balance")) balanceRequestCount++;
    return route.continue();
  });
  await sendMessage(bob, "From an author without a name.");
  await waitUntil(() => balanceRequestCount >= 5);
  await waitForText(alice, "#connection", /The list of names is not up to date/);
  await submitTransfer(alice, bob, 30);
  await waitForText(alice, "#balance", "970");
});

test("an open tab finishes the message and the transfer of a closed one", async (context) => {
  const [tabs, bob] = [await openTabs(context, 2), await openApp(context)];
  const [openTab, closedTab] = [tabs[0]!, tabs[1]!];
  await closedTab.route(`${cluster.ready.gateway}/**`, (route) => route.abort());
  await submitField(closedTab, "Message", "From a closed tab.");
  await submitTransfer(closedTab, bob, 30);
  await waitForText(closedTab, "#transfer-form output", "Waiting for the certificate…");
  await closedTab.goto("about:blank");
  await waitForTransfer(openTab, 30);
  await waitForText(bob, "#balance", "1,030");
  await waitForText(bob, "#messages", "From a closed tab.");
});

test("a reloaded tab lists its pending message while another tab sends it", async (context) => {
  const tabs = await openTabs(context, 2);
  const page = tabs[1]!;
  const hasMessage = (request: Request) => !!request.postDataBuffer()?.includes("Behind a lock.");
  for (const tab of tabs) {
    await tab.route(`${cluster.ready.gateway}/**`, (route) =>
      hasMessage(route.request()) ? route.abort() : route.continue(),
    );
  }
  const takeover = tabs[0]!.waitForRequest(hasMessage);
  await submitField(page, "Message", "Behind a lock.");
  await waitForText(page, "#pending-messages", "Behind a lock.");
  await page.goto("about:blank");
  await takeover;
  await page.goto(cluster.ready.app);
  await waitForText(page, "#pending-messages", "Behind a lock.");
});

function importEntries(...texts: string[]): Promise<unknown> {
  const entries = JSON.stringify([texts.map((text) => [7, { $bytes: Buffer.from(text).toString("hex") }])]);
  return cluster.runCommand(
    "call",
    `beryl/room/${configuration.room}`,
    "import_entries",
    entries,
    `--key=${cluster.ready.key}`,
  );
}

test("the chat shows imported entries, which have no events", async (context) => {
  const page = await openApp(context);
  await sendMessage(page, "Before the entries.");
  await importEntries("The first entry.");
  await sendMessage(page, "Between the entries.");
  await waitForText(page, "#messages", "The first entry.");
  await importEntries("The last entry.");
  await waitForText(page, "#messages", "The last entry.");
});

test("transfers and chat continue while the leaders are killed", async (context) => {
  const [alice, bob] = [await openApp(context), await openApp(context)];
  const runningPids = new Set(cluster.ready.replicas.map(({ pid }) => pid));
  for (const group of [0, 1, 2]) {
    const leaderPid = await cluster.findLeader(group);
    // The leader is killed when the transfer is signed and about to be sent.
    await alice.route(
      (url) => url.origin === cluster.ready.gateway,
      async (route) => {
        if (route.request().postDataBuffer()?.includes("transfer") && runningPids.delete(leaderPid)) {
          process.kill(leaderPid, "SIGKILL");
        }
        await route.continue();
      },
    );
    await submitTransfer(alice, bob, 10 ** group);
    await waitForTransfer(alice, 10 ** group);
    assert.ok(!runningPids.has(leaderPid));
    await sendMessage(alice, `Leader ${group} is dead.`);
  }
  await sendMessage(bob, "Still here.");
  await waitForText(alice, "#messages", "Still here.");
  const lastMessages = (await bob.locator("#messages p").allInnerTexts()).slice(-4);
  assert.deepEqual(lastMessages, [...[0, 1, 2].map((group) => `Leader ${group} is dead.`), "Still here."]);
  await waitForText(alice, "#balance", "889");
  await waitForText(bob, "#balance", "1,111");
});

test("a full chat notes its older messages, and follows new ones until the user scrolls up", async (context) => {
  const page = await openApp(context);
  const isAtEnd = () => {
    const { scrollHeight, scrollTop, clientHeight } = document.querySelector("#messages")!;
    return scrollHeight - scrollTop - clientHeight < 3;
  };
  await importEntries(...Array.from({ length: 100 }, (_, index) => `Entry ${index}`));
  await waitForText(page, "#messages", "Entry 99");
  for (const width of [1120, 390]) {
    await page.setViewportSize({ width, height: 720 });
    await sendMessage(page, `${"This wraps. ".repeat(30)}${width}`);
    await page.waitForFunction(isAtEnd);
  }
  await waitForText(page, "#chat", "Only the latest 100 messages are shown.");
  await page.locator("#messages").evaluate((list) => (list.scrollTop -= 500));
  await importEntries("Out of view.");
  await waitForText(page, "#messages", "Out of view.");
  assert.equal(await page.evaluate(isAtEnd), false);
  await sendMessage(page, "In view again.");
  await page.waitForFunction(isAtEnd);
});
