// A message is pending during an outage of the gateway, and the user reloads the tab. They type the message again only if
// the tab shows it neither as pending nor as failed.
// Trigger: an idle second tab is open. With --control, there is none.
import { IS_CONTROL, runCheck, sleepMs } from "./harness.mjs";
import { readPage, sendMessage, startDemo, waitForMessage, waitForPage } from "./browser.mjs";

await runCheck(async () => {
  const { proxy, browser, openTab } = await startDemo();
  if (!IS_CONTROL) await openTab(browser);
  const page = await openTab(browser);
  proxy.setOffline(true);
  await sendMessage(page, "hello");
  await waitForPage(page, "the message is pending", ({ pending }) => pending.includes("hello"));
  await sleepMs(3000);
  await page.reload();
  await sleepMs(10_000);
  const state = await readPage(page);
  console.log(`10 s after the reload: ${JSON.stringify(state)}`);
  if (state.pending.includes("hello") || state.chatError) return [];
  await sendMessage(page, "hello");
  proxy.setOffline(false);
  await waitForMessage(page, "hello");
  await sleepMs(5000);
  return [
    `the reloaded tab showed no pending message; after the user typed it again, the room has ${(await readPage(page)).messages}`,
  ];
});
