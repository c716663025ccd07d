/** Beryl's operations for one user, without the page. */

import * as ssc from "ssc-client";

import { type Delivery, ProfileCalls, type Error as ServiceError } from "./bindings/profile.js";
import { type Entry, EntryCodec, RoomCalls } from "./bindings/room.js";
import type { PendingTransfer, Storage } from "./storage.js";

const NAME_PAGE = 0;
const PUBLIC_READ = { isAnonymous: true };
/** The cluster keeps an idempotency key for 24 hours. An older transfer could run twice. */
const MAX_TRANSFER_AGE_MS = 23 * 3_600_000;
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

  async sendMessage(text: string): Promise<void> {
    const call = this.findProfile(this.user).sendChat(generateId(), this.configuration.room, ssc.encodeText(text));
    const { room } = unwrapResult(await this.client.update(call));
    if (typeof room === "string") throw new Error(`The room did not confirm the message: ${room}.`);
  }

  /** Stores the transfer before it is sent. Its ID is the idempotency key, so a reload does not repeat the payment. */
  sendTransfer(recipient: Uint8Array, amount: bigint, reportDelay: () => void): Promise<string> {
    const transfer = { id: generateId(), recipient, amount, timeMs: this.client.getTimeMs() };
    return this.lockTransfers(async () => {
      if (await this.storage.readValue("pendingTransfer")) {
        throw new Error("An earlier transfer is not confirmed yet. Reload the page to finish it.");
      }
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
    const { id, recipient, amount, timeMs } = transfer;
    const [payments, profile] = [this.configuration.payments, this.findProfileIndex(recipient)];
    const call = this.findProfile(this.user).transfer(id, payments, profile, recipient, amount, new Uint8Array());
    try {
      while (Math.abs(this.client.getTimeMs() - timeMs) < MAX_TRANSFER_AGE_MS) {
        const result = await this.client.update(call, { idempotencyKey: `transfer ${id}` }).catch((error: unknown) => {
          if (!(error instanceof ssc.UnknownOutcomeError || error instanceof ssc.ExpiredError)) throw error;
        });
        if (result) return describeTransfer(amount, unwrapResult(result).recipient);
        reportDelay();
        await new Promise((resolve) => setTimeout(resolve, 1000));
      }
      throw new Error(`The outcome of the transfer of ${amount} is unknown. Check your balance.`);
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
