/** The page. It shows only verified values, and sets the text of users only as `textContent`. */

import * as ssc from "ssc-client";

import { Beryl, type Configuration, type Message, abbreviateKey, waitForRetry } from "./beryl.js";
import { Chat } from "./chat.js";
import { RefusalError, UserError, describeError, describeReadError } from "./errors.js";
import { MessageList } from "./message_list.js";
import { type PendingMessage, Storage } from "./storage.js";

/** Messages arrive as events. The balance, the names and the room's last sequence number are polled. */
const POLL_INTERVAL_MS = 1000;
/** The header reports a poll that takes longer. */
const MAX_POLL_DURATION_MS = 3000;
/** Names change rarely, so only every tenth poll reads them again. */
const NAME_POLL_PERIOD = 10;
const FETCH_TIMEOUT_MS = 20_000;
const WAITING_TEXT = "Waiting for the certificate…";

function findElement<T extends HTMLElement = HTMLElement>(selector: string): T {
  return document.querySelector<T>(selector)!;
}

const findInput = (name: string) => findElement<HTMLInputElement>(`input[name="${name}"]`);
const messageList = new MessageList(findElement("#messages"), findElement("#chat-note"));
/** The forms that were edited since their last action began. */
const editedForms = new Set<string>();

/** A successful poll clears its own notice and that of failed requests, and never that of another poll. */
const notices = { requests: "", balance: "Connecting…", chat: "Connecting…", "list of names": "" };

function setNotice(source: keyof typeof notices, notice: string): void {
  notices[source] = notice;
  if (source === "chat" && notice) messageList.setRoomState("unavailable");
  const problems = [...new Set(Object.values(notices))].filter(Boolean);
  const text = problems.join(" · ") || "Every reply and event is verified in this browser";
  const element = findElement("#connection");
  element.classList.toggle("is-current", problems.length === 0);
  if (element.textContent !== text) element.textContent = text;
}

function showWarning(text: string): void {
  Object.assign(findElement("#warning"), { hidden: false, textContent: text });
}

function handleAttemptError(error: Error): void {
  setNotice("requests", "Retrying…");
  if (error instanceof ssc.VerificationError) {
    showWarning("The gateway sent a reply or an event that the cluster did not certify. It was discarded.");
  }
}

/** Any tab may send a message, so all tabs show its error. */
const chatErrorChannel = new BroadcastChannel("beryl-chat-errors");
chatErrorChannel.onmessage = ({ data }) => showChatError(String(data));

function showChatError(text: string): void {
  showFormError("#chat-form", `${findElement("#chat-form output").textContent} ${text}`.trim());
}

function showPendingMessages(messages: PendingMessage[], error?: Error): void {
  const createItem = ({ text }: PendingMessage) =>
    Object.assign(document.createElement("li"), { dir: "auto", textContent: text });
  findElement("#pending-messages").replaceChildren(...messages.map(createItem));
  if (!error) return;
  showChatError(error.message);
  chatErrorChannel.postMessage(error.message);
}

function showFormError(form: string, text: string): void {
  Object.assign(findElement(`${form} output`), { className: "is-error", textContent: text });
}

/** Refuses a text that is too long. With `maxlength`, a browser would cut a pasted one without a notice. */
function checkLength(input: HTMLInputElement): void {
  const [{ length }, maxLength] = [input.value, Number(input.dataset.maxLength)];
  input.setCustomValidity(length > maxLength ? `The text has ${length} characters. The limit is ${maxLength}.` : "");
}

/** Only the first edit removes the result, so that one which arrives while the user types can be read. */
function handleFormEdit(form: string): void {
  const isRunning = findElement<HTMLButtonElement>(`${form} button`).disabled;
  if (!isRunning && !editedForms.has(form)) findElement(`${form} output`).textContent = "";
  editedForms.add(form);
}

async function showPendingTransfers(beryl: Beryl): Promise<void> {
  const lines = (await beryl.listPendingTransfers()).map(
    ({ amount, recipient }) => `Sending ${amount} to ${abbreviateKey(recipient)}`,
  );
  findElement("#pending-transfers").textContent = lines.join("\n");
}

/** Repeats `action` until it succeeds, so that a page that is loaded during an outage starts after it. */
async function retryAction<T>(action: () => Promise<T>): Promise<T> {
  for (; ; await waitForRetry()) {
    try {
      return await action();
    } catch (error) {
      setNotice("requests", `Retrying: ${describeReadError(error)}`);
    }
  }
}

async function fetchResource(path: string, method = "GET"): Promise<Response> {
  const response = await fetch(path, { method, signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
  if (!response.ok) throw new Error(await response.text());
  return response;
}

/** Disables the button of `form` while `action` runs, and shows its result. The inputs keep accepting keys. */
async function runFormAction(form: string, action: () => Promise<string>): Promise<void> {
  const [button, output] = [findElement<HTMLButtonElement>(`${form} button`), findElement(`${form} output`)];
  const focusedElement = document.activeElement;
  button.disabled = true;
  editedForms.delete(form);
  Object.assign(output, { className: "", textContent: WAITING_TEXT });
  try {
    output.textContent = await action();
  } catch (error) {
    showFormError(form, describeError(error));
  }
  output.classList.toggle("is-previous", editedForms.has(form));
  button.disabled = false;
  if (document.activeElement === document.body && focusedElement instanceof HTMLElement) focusedElement.focus();
}

/** Polls run one after another, so an older value never replaces a newer one. */
class Poller {
  private endPollDelay = () => {};
  private isPollRequested = false;

  constructor(private readonly source: "balance" | "chat" | "list of names") {}

  requestPoll(): void {
    this.isPollRequested = true;
    this.endPollDelay();
  }

  async pollForever(runPoll: () => Promise<void>): Promise<never> {
    const reportProblem = (cause: string) => setNotice(this.source, `The ${this.source} is not up to date: ${cause}`);
    for (;;) {
      this.isPollRequested = false;
      const timer = setTimeout(reportProblem, MAX_POLL_DURATION_MS, "the cluster does not answer");
      try {
        await runPoll();
        setNotice(this.source, "");
        setNotice("requests", "");
      } catch (error) {
        reportProblem(describeReadError(error));
      }
      clearTimeout(timer);
      await new Promise<void>((resolve) => {
        this.endPollDelay = resolve;
        setTimeout(resolve, this.isPollRequested ? 0 : POLL_INTERVAL_MS);
      });
    }
  }
}

class View {
  isGranted = false;
  private pollCount = 0;
  private readonly poller = new Poller("balance");
  /** The profiles of authors may be in an unavailable group, which must not delay the balance. */
  private readonly namePoller = new Poller("list of names");

  constructor(private readonly beryl: Beryl) {}

  bindForm(form: string, action: () => Promise<string>): void {
    findElement(form).addEventListener("input", () => handleFormEdit(form));
    // The action may end between the two clicks of a double click.
    findElement(`${form} button`).addEventListener("click", (event) => event.detail > 1 && event.preventDefault());
    findElement(form).addEventListener("submit", (event) => {
      event.preventDefault();
      void runFormAction(form, action).then(() => this.poller.requestPoll());
    });
    findElement<HTMLFieldSetElement>(`${form} fieldset`).disabled = false;
  }

  /** The first balance follows `nameLoad`, whose delay the header then reports too. */
  pollForever(nameLoad: Promise<void>): Promise<never> {
    return Promise.race([
      this.poller.pollForever(() => nameLoad.then(() => this.refreshBalance())),
      this.namePoller.pollForever(() =>
        this.refreshNames(this.pollCount++ % NAME_POLL_PERIOD === 0 ? "bdi" : "bdi:empty"),
      ),
    ]);
  }

  clearMessages(): void {
    messageList.removeItems(Infinity);
  }

  setRoomEmpty(isEmpty: boolean): void {
    messageList.setRoomState(isEmpty ? "empty" : "loading");
  }

  showMessage(message: Message): void {
    messageList.appendItem(this.createItem(message), message.sequence);
    if (document.querySelector("#messages bdi:empty")) this.namePoller.requestPoll();
  }

  private async refreshBalance(): Promise<void> {
    const [isGranted, balance] = [this.isGranted, await this.beryl.readBalance()];
    // A new user has no balance until the grant has opened the account.
    if (isGranted || balance > 0n) findElement("#balance").textContent = balance.toLocaleString("en");
  }

  private async refreshNames(selector: string): Promise<void> {
    const elements = [...document.querySelectorAll<HTMLElement>(`#messages ${selector}`)];
    const refreshName = async (author: string) => {
      const name = (await this.beryl.readName(ssc.decodeHex(author))) || "Unnamed";
      for (const element of elements) {
        if (element.dataset.author === author && element.textContent !== name) element.textContent = name;
      }
    };
    await Promise.all([...new Set(elements.map((element) => element.dataset.author!))].map(refreshName));
  }

  private createItem({ author, text }: Message): HTMLElement {
    const authorHex = ssc.encodeHex(author);
    const name = document.createElement("bdi");
    name.dataset.author = authorHex;
    name.textContent = document.querySelector(`bdi[data-author="${authorHex}"]`)?.textContent ?? "";
    // Names are not unique, so the start of the key stands beside each.
    const keyPrefix = Object.assign(document.createElement("small"), { textContent: abbreviateKey(author) });
    const button = Object.assign(document.createElement("button"), { title: "Transfer to this user" });
    button.append(name, keyPrefix);
    button.addEventListener("click", () => {
      findInput("recipient").value = authorHex;
      handleFormEdit("#transfer-form");
      findInput("amount").focus();
    });
    const item = document.createElement("li");
    item.classList.toggle("is-own", authorHex === ssc.encodeHex(this.beryl.user));
    item.append(button, Object.assign(document.createElement("p"), { dir: "auto", textContent: text }));
    return item;
  }
}

function bindChatForm(beryl: Beryl): void {
  const input = findInput("text");
  const submitMessage = async (text: string) => {
    input.value = findElement("#chat-form output").textContent = "";
    messageList.followNewestItem();
    try {
      showPendingMessages(await beryl.queueMessage(text));
    } catch (error) {
      input.value = text + input.value;
      throw error;
    }
    await beryl.sendMessages(showPendingMessages);
  };
  findElement("#chat-form").addEventListener("submit", (event) => {
    event.preventDefault();
    submitMessage(input.value).catch((error: unknown) => showFormError("#chat-form", describeError(error)));
  });
  findElement<HTMLFieldSetElement>("#chat-form fieldset").disabled = false;
}

/** Finishes the transfers of tabs that close while this one is open. The previous outcome stays visible. */
async function resumeOrphanedTransfers(beryl: Beryl, reportDelay: () => void): Promise<never> {
  const output = findElement("#transfer-form output");
  for (; ; await waitForRetry()) {
    if (!(await beryl.hasOrphanedTransfer()) || findElement<HTMLButtonElement>("#transfer-form button").disabled)
      continue;
    const previousOutcome = output.textContent;
    await runFormAction("#transfer-form", () =>
      beryl.resumeTransfers(reportDelay).finally(() => void showPendingTransfers(beryl)),
    );
    if (previousOutcome) output.prepend(`${previousOutcome} `);
  }
}

/** Also sends the messages of tabs that close while this one is open. */
async function sendMessagesForever(beryl: Beryl): Promise<never> {
  for (; ; await waitForRetry()) await beryl.sendMessages(showPendingMessages);
}

/** Also shows those of other tabs. */
async function showPendingTransfersForever(beryl: Beryl): Promise<never> {
  for (; ; await waitForRetry()) await showPendingTransfers(beryl);
}

function loadKey(storage: Storage): Promise<ssc.SigningKey> {
  const loadOrGenerateKey = async () => {
    const keyPair = await storage.readValue("keyPair");
    if (keyPair) return ssc.SigningKey.fromKeyPair(keyPair);
    const key = await ssc.SigningKey.generateKey();
    await storage.addValue("keyPair", key.keyPair);
    return key;
  };
  return navigator.locks.request("beryl-key", loadOrGenerateKey).then((key) => key);
}

async function startApp(): Promise<void> {
  if (!isSecureContext) throw new UserError("Open this page with HTTPS or on localhost.");
  const configuration = await retryAction(
    async () => (await (await fetchResource("configuration.json")).json()) as Configuration,
  );
  const { cluster_keys: clusterKeys, gateway } = configuration;
  const storage = await Storage.openStorage(clusterKeys.cluster);
  const signer = await loadKey(storage);
  const client = new ssc.Client({ clusterKeys, gateways: [gateway], signer, onAttemptError: handleAttemptError });
  const beryl = new Beryl(configuration, client, storage, signer.publicKey);
  const publicKey = ssc.encodeHex(signer.publicKey);
  findElement("#public-key").textContent = publicKey;
  const loadName = async () => {
    const name = await retryAction(() => beryl.readName(signer.publicKey));
    findInput("display-name").value ||= name;
  };

  const view = new View(beryl);
  void retryAction(() => fetchResource(`grants/${publicKey}`, "PUT")).then(() => (view.isGranted = true));
  for (const input of document.querySelectorAll<HTMLInputElement>("[data-max-length]")) {
    input.addEventListener("input", () => checkLength(input));
  }
  const chatPoller = new Poller("chat");
  const chat = new Chat(beryl, clusterKeys.cluster, view, () => chatPoller.requestPoll());
  const showProgress = (text: string) => void (findElement("#transfer-form output").textContent = text);
  const reportDelay = () => showProgress("Not confirmed yet. It is being sent again, and will run at most once…");
  view.bindForm("#profile-form", () => beryl.saveName(findInput("display-name").value).then(() => "Saved."));
  bindChatForm(beryl);
  view.bindForm("#transfer-form", async () => {
    const [recipient, amountText] = [ssc.decodeHex(findInput("recipient").value.trim()), findInput("amount").value];
    const amount = BigInt(amountText.replaceAll(",", ""));
    findInput("amount").value = "";
    showProgress("Saving…");
    const reportStored = () => {
      showProgress(WAITING_TEXT);
      void showPendingTransfers(beryl);
    };
    return beryl
      .sendTransfer(recipient, amount, reportStored, reportDelay)
      .catch((error: unknown) => {
        if (error instanceof RefusalError) findInput("amount").value ||= amountText;
        throw error;
      })
      .finally(() => void showPendingTransfers(beryl));
  });
  void runFormAction("#transfer-form", () =>
    beryl.resumeTransfers(reportDelay).finally(() => void showPendingTransfers(beryl)),
  );
  await Promise.all([
    view.pollForever(loadName()),
    sendMessagesForever(beryl),
    showPendingTransfersForever(beryl),
    resumeOrphanedTransfers(beryl, reportDelay),
    chat.subscribeForever(),
    chatPoller.pollForever(() => chat.pollRoom()),
  ]);
}

startApp().catch((error: unknown) => showWarning(`Beryl cannot start: ${describeError(error)}`));
