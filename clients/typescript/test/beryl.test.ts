/** The Beryl web app of `ssc demo --serve`, in headless Chromium. `SSC_SCREENSHOT=FILE.png` saves a screenshot. */

import assert from "node:assert/strict";
import { type TestContext, after, test } from "node:test";

import { type Page, chromium } from "playwright-core";

import { Cluster, startEventProxy, waitUntil } from "./harness.js";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM!,
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"],
});
after(() => browser.close());
const cluster = await Cluster.startCluster("demo", "--serve", "--port=0");
after(() => cluster.stopCluster());

const waitForText = (page: Page, selector: string, text: string | RegExp) =>
  page.locator(selector).getByText(text, { exact: true }).first().waitFor();
const readKey = (page: Page) => page.locator("#public-key").innerText();

/** Opens the app as a new user. An uncaught error or a violation of the content security policy fails the test. */
async function openApp(context: TestContext, eventProxy?: string): Promise<Page> {
  const page = await browser.newPage({ viewport: { width: 1120, height: 720 } });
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
