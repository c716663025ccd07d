/** Beryl's operations for one user, without the page. */

import * as ssc from "ssc-client";

import { type Delivery, ProfileCalls, type Error as ServiceError } from "./bindings/profile.js";
import { type Entry, EntryCodec, RoomCalls } from "./bindings/room.js";
import type { PendingMessage, PendingTransfer, PendingUpdate, Storage } from "./storage.js";

const NAME_PAGE = 0;
const PUBLIC_READ = { isAnonymous: true };
/** The cluster keeps an idempotency key for 24 hours. An older update could run twice. */
const MAX_PENDING_AGE_MS = 23 * 3_600_000;
const RETRY_DELAY_MS = 1000;
/** How many earlier messages a page loads and keeps. */
export const MAX_MESSAGE_COUNT = 100;

/** What `ssc demo --serve` serves beside the page, and so is trusted as much as the page. Services are indices. */
export interface Configuration {
  cluster_keys: ssc.ClusterKeys;
  gateway: string;
  profiles: number[];
  room: number;
  payments: number;
}

export interface Message {
  sequence: bigint;
  author: Uint8Array;
  text: string;
}

/** Users can store any bytes, so malformed UTF-8 is replaced and not refused. */
const textDecoder = new TextDecoder();

export function waitForRetry(): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
}

function generateId(): bigint {
  return crypto.getRandomValues(new BigUint64Array(1))[0]!;
}

function unwrapResult<T>(result: ssc.Result<T, ServiceError>): T {
  if ("Ok" in result) return result.Ok;
  throw new Error(
    result.Err === "InsufficientFunds" ? "The balance is too low." : `The service returned ${result.Err}.`,
  );
}

export class Beryl {
  private readonly room: RoomCalls;

  constructor(
    private readonly configuration: Configuration,
    private readonly client: ssc.Client,
    private readonly storage: Storage,
    readonly user: Uint8Array,
  ) {
    this.room = new RoomCalls(`beryl/room/${configuration.room}`);
  }

  /** The first byte of a key selects the profile service that holds its account. */
  private findProfileIndex(user: Uint8Array): number {
    return this.configuration.profiles[user[0]! % this.configuration.profiles.length]!;
  }

  private findProfile(user: Uint8Array): ProfileCalls {
    return new ProfileCalls(`beryl/profile/${this.findProfileIndex(user)}`);
  }

  async readName(user: Uint8Array): Promise<string> {
    const [, page] = await this.client.query(this.findProfile(user).getProfile(user, NAME_PAGE), PUBLIC_READ);
    return textDecoder.decode(page?.data.subarray(0, 160));
  }

  async saveName(name: string): Promise<void> {
    const call = this.findProfile(this.user).setProfile(generateId(), NAME_PAGE, ssc.encodeText(name));
    unwrapResult(await this.client.update(call));
  }

  readBalance(): Promise<bigint> {
    return this.client.query(this.findProfile(this.user).getBalance(this.user), PUBLIC_READ);
  }

  /** Yields the latest messages and then each new one, oldest first. It ends only with an error. */
  async *receiveMessages(lastSequence: bigint): AsyncGenerator<Message> {
    // The subscription starts first, so that each message is an event, or in the timeline, or both.
    const subscription = await this.client.subscribe(`beryl/room/${this.configuration.room}`, EntryCodec, PUBLIC_READ);
    try {
      for await (const entry of this.joinEntries(await this.readEntries(lastSequence), subscription)) {
        if (entry.sequence <= lastSequence) continue;
        lastSequence = entry.sequence;
        yield { ...entry, text: textDecoder.decode(entry.text.subarray(0, 4000)) };
      }
    } finally {
      subscription.close();
    }
  }

  private async *joinEntries(history: Entry[], subscription: ssc.Subscription<Entry>): AsyncGenerator<Entry> {
    yield* history;
    for await (const { value: entry } of subscription) {
      // An event holds only the start of a long text.
      yield entry.text.length < entry.text_bytes ? ((await this.readEntry(entry.sequence)) ?? entry) : entry;
    }
  }

  private readEntry(sequence: bigint): Promise<Entry | null> {
    return this.client.query(this.room.getEntry(sequence), PUBLIC_READ);
  }

  /** Returns the latest entries with a sequence number above `lastSequence`, oldest first. */
  private async readEntries(lastSequence: bigint): Promise<Entry[]> {
    const { sequence } = await this.client.query(this.room.getHead(), PUBLIC_READ);
    const length = Math.min(Number(sequence - lastSequence), MAX_MESSAGE_COUNT);
    const entries = Array.from({ length }, (_, index) => this.readEntry(sequence - BigInt(length - 1 - index)));
    return (await Promise.all(entries)).flatMap((entry) => entry ?? []);
  }

  /** Stores a message for `sendMessages`, and returns all that are pending. */
  queueMessage(text: string): Promise<PendingMessage[]> {
    const message = { id: generateId(), text, timeMs: this.client.getTimeMs() };
    return this.storage.changeMessages((messages) => [...messages, message]);
  }

  /** Sends the pending messages in order. `reportProgress` gets those that remain, and the error of a failed one. */
  async sendMessages(reportProgress: (messages: PendingMessage[], error?: Error) => void): Promise<void> {
    await navigator.locks.request("beryl-chat", async () => {
      let messages = (await this.storage.readValue("pendingMessages")) ?? [];
      reportProgress(messages);
      while (messages[0]) {
        const message = messages[0];
        const error = await this.sendMessage(message).catch(
          (cause: Error) => new Error(`“${message.text}” is not confirmed. ${cause.message}`),
        );
        messages = await this.storage.changeMessages((messages) => messages.filter(({ id }) => id !== message.id));
        reportProgress(messages, error);
      }
    });
  }

  private async sendMessage(message: PendingMessage): Promise<undefined> {
    const call = this.findProfile(this.user).sendChat(
      message.id,
      this.configuration.room,
      ssc.encodeText(message.text),
    );
    const send = () => this.client.update(call, { idempotencyKey: `chat ${message.id}` });
    const { room } = unwrapResult(await this.retryUpdate(message, send, "Check the chat."));
    if (typeof room === "string") throw new Error(`The room answered: ${room}.`);
  }

  /** Repeats `send` until its outcome is certified. `advice` ends the error for an update that is too old for that. */
  private async retryUpdate<T>(
    { timeMs }: PendingUpdate,
    send: () => Promise<T>,
    advice: string,
    reportDelay?: () => void,
  ): Promise<T> {
    while (Math.abs(this.client.getTimeMs() - timeMs) < MAX_PENDING_AGE_MS) {
      try {
        return await send();
      } catch (error) {
        if (!(error instanceof ssc.UnknownOutcomeError || error instanceof ssc.ExpiredError)) throw error;
      }
      reportDelay?.();
      await waitForRetry();
    }
    throw new Error(`The outcome is unknown. ${advice}`);
  }

  /** Stores the transfer before it is sent, so that a reload finishes it. */
  sendTransfer(recipient: Uint8Array, amount: bigint, reportDelay: () => void): Promise<string> {
    const transfer = { id: generateId(), recipient, amount, timeMs: this.client.getTimeMs() };
    return this.lockTransfers(async () => {
      if (await this.storage.readValue("pendingTransfer")) {
        throw new Error("An earlier transfer is not confirmed yet. Reload the page to finish it.");
      }
      const hasAccount = await this.client
        .query(this.findProfile(recipient).hasAccount(recipient), PUBLIC_READ)
        .catch((cause: unknown) => {
          throw new Error("The cluster does not answer. Nothing was sent.", { cause });
        });
      if (!hasAccount) throw new Error("There is no such user. Check the recipient's key.");
      await this.storage.addValue("pendingTransfer", transfer);
      return this.finishTransfer(transfer, reportDelay);
    });
  }

  /** Finishes the transfer that an earlier page left, if there is one. */
  resumeTransfer(reportDelay: () => void): Promise<string> {
    return this.lockTransfers(async () => {
      const transfer = await this.storage.readValue("pendingTransfer");
      return transfer ? this.finishTransfer(transfer, reportDelay) : "";
    });
  }

  /** All tabs share the stored transfer, so only one of them works on it at a time. */
  private async lockTransfers(run: () => Promise<string>): Promise<string> {
    return await navigator.locks.request("beryl-transfer", run);
  }

  private async finishTransfer(transfer: PendingTransfer, reportDelay: () => void): Promise<string> {
    const { id, recipient, amount } = transfer;
    const [payments, profile] = [this.configuration.payments, this.findProfileIndex(recipient)];
    const call = this.findProfile(this.user).transfer(id, payments, profile, recipient, amount, new Uint8Array());
    try {
      const send = () => this.client.update(call, { idempotencyKey: `transfer ${id}` });
      const result = await this.retryUpdate(
        transfer,
        send,
        `Check whether ${amount} has left your balance.`,
        reportDelay,
      );
      return describeTransfer(amount, unwrapResult(result).recipient);
    } finally {
      await this.storage.deleteValue("pendingTransfer");
    }
  }
}

function describeTransfer(amount: bigint, delivery: Delivery): string {
  if (delivery === "Unknown") throw new Error(`${amount} is debited, but the credit is not settled.`);
  if (typeof delivery === "string") throw new Error(`The transfer was refunded: ${delivery}.`);
  return `Transferred ${amount}, as the cluster has certified.`;
}
