/** Beryl's operations for one user, without the page. */

import * as ssc from "ssc-client";

import { type Delivery, ProfileCalls, type Error as ServiceError } from "./bindings/profile.js";
import { type Entry, EntryCodec, RoomCalls } from "./bindings/room.js";
import { RefusalError, UserError, describeError } from "./errors.js";
import type { PendingMessage, PendingTransfer, PendingUpdate, Storage, TransferName } from "./storage.js";

const NAME_PAGE = 0;
const PUBLIC_READ = { isAnonymous: true };
/** The cluster keeps an idempotency key for 24 hours. An older update could run twice. */
const MAX_PENDING_AGE_MS = 23 * 3_600_000;
const RETRY_DELAY_MS = 1000;
/** Each attempt of a refused message takes an idempotency key, so its delay doubles up to this one. */
const MAX_RETRY_DELAY_MS = 8000;
/** How many earlier messages a page loads and keeps. */
export const MAX_MESSAGE_COUNT = 100;

const SERVICE_ERROR_TEXTS: Record<ServiceError, string> = {
  NotAuthorized: "You are not allowed to do this.",
  InvalidArgument: "The amount is not valid.",
  InsufficientFunds: "The balance is too low.",
  Cancelled: "The transfer was cancelled.",
  Busy: "The service is busy, and nothing was changed. Try again later.",
  NoSuchUser: "There is no such user. Check the recipient's key.",
};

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
/** It replaces a lone surrogate in an input, which `ssc.encodeText` would refuse. */
const textEncoder = new TextEncoder();

export function waitForRetry(retryCount = 0): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, Math.min(RETRY_DELAY_MS * 2 ** retryCount, MAX_RETRY_DELAY_MS)));
}

/** Returns whether another request with the same idempotency key may succeed after `error`. */
function isTemporaryError(error: unknown): boolean {
  if (error instanceof ssc.RejectedError) return error.reason === "ServicePaused";
  return [ssc.UnknownOutcomeError, ssc.ExpiredError, ssc.MovedError].some((type) => error instanceof type);
}

function decodeMessage(entry: Entry): Message {
  return { ...entry, text: textDecoder.decode(entry.text.subarray(0, 4000)) };
}

function generateId(): bigint {
  return crypto.getRandomValues(new BigUint64Array(1))[0]!;
}

function unwrapResult<T>(result: ssc.Result<T, ServiceError>): T {
  if ("Ok" in result) return result.Ok;
  throw new RefusalError(SERVICE_ERROR_TEXTS[result.Err]);
}

export function abbreviateKey(key: Uint8Array): string {
  return ssc.encodeHex(key.subarray(0, 4));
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

  /** All tabs read one name per profile service at a time, so that an unavailable one does not take all connections. */
  async readName(user: Uint8Array): Promise<string> {
    const lockName = `beryl-profile ${this.configuration.cluster_keys.cluster} ${this.findProfileIndex(user)}`;
    const call = this.findProfile(user).getProfile(user, NAME_PAGE);
    const [, page] = await navigator.locks.request(lockName, () => this.client.query(call, PUBLIC_READ));
    return textDecoder.decode(page?.data.subarray(0, 160));
  }

  async saveName(name: string): Promise<void> {
    const call = this.findProfile(this.user).setProfile(generateId(), NAME_PAGE, textEncoder.encode(name));
    unwrapResult(await this.client.update(call));
  }

  readBalance(): Promise<bigint> {
    return this.client.query(this.findProfile(this.user).getBalance(this.user), PUBLIC_READ);
  }

  subscribeToRoom(options: ssc.SubscribeOptions): Promise<ssc.Subscription<Entry>> {
    return this.client.subscribe(`beryl/room/${this.configuration.room}`, EntryCodec, { ...options, ...PUBLIC_READ });
  }

  /** An event holds only the start of a long text. */
  async completeMessage(event: Entry): Promise<Message> {
    return decodeMessage(
      event.text.length < event.text_bytes ? ((await this.readEntry(event.sequence)) ?? event) : event,
    );
  }

  async readLastSequence(): Promise<bigint> {
    return (await this.client.query(this.room.getHead(), PUBLIC_READ)).sequence;
  }

  private readEntry(sequence: bigint): Promise<Entry | null> {
    return this.client.query(this.room.getEntry(sequence), PUBLIC_READ);
  }

  /** Returns the latest messages after `lastSequence` and up to `sequence`, oldest first. */
  async readMessages(lastSequence: bigint, sequence: bigint): Promise<Message[]> {
    const length = Math.min(Number(sequence - lastSequence), MAX_MESSAGE_COUNT);
    const entries = Array.from({ length }, (_, index) => this.readEntry(sequence - BigInt(length - 1 - index)));
    return (await Promise.all(entries)).flatMap((entry) => (entry ? decodeMessage(entry) : []));
  }

  /** Stores a message for `sendMessages`, and returns all that are pending. */
  queueMessage(text: string): Promise<PendingMessage[]> {
    const message = { id: generateId(), text, timeMs: Date.now() };
    return this.storage.changeMessages((messages) => [...messages, message]);
  }

  /** Sends the pending messages in order. `reportProgress` gets those that remain, and the error of a failed one. */
  async sendMessages(reportProgress: (messages: PendingMessage[], error?: Error) => void): Promise<void> {
    // Another tab may hold the lock during a whole outage.
    reportProgress((await this.storage.readValue("pendingMessages")) ?? []);
    await navigator.locks.request("beryl-chat", async () => {
      let messages = (await this.storage.readValue("pendingMessages")) ?? [];
      reportProgress(messages);
      while (messages[0]) {
        const message = messages[0];
        const error = await this.deliverMessage(message).catch(
          (cause: unknown) => new UserError(`“${message.text}” is not confirmed. ${describeError(cause)}`),
        );
        messages = await this.storage.changeMessages((messages) => messages.filter(({ id }) => id !== message.id));
        reportProgress(messages, error);
      }
    });
  }

  /** Sends `message` until the room has run it. It changes `message.id`, also in the storage. */
  private async deliverMessage(message: PendingMessage): Promise<undefined> {
    for (let retryCount = 0; ; retryCount++) {
      const delivery = await this.sendMessage(message);
      if (typeof delivery !== "string") return;
      if (delivery !== "Refused" && delivery !== "Rejected")
        throw new UserError(
          delivery === "Unknown" ? "The outcome is unknown. Check the chat." : "The room did not accept it.",
        );
      // It is certified that the room never ran the call, and the same key would only repeat that reply.
      const usedId = message.id;
      const id = generateId();
      await this.storage.changeMessages((messages) =>
        messages.map((other) => (other.id === usedId ? { ...other, id } : other)),
      );
      message.id = id;
      await waitForRetry(retryCount);
    }
  }

  private async sendMessage(message: PendingMessage): Promise<Delivery> {
    const call = this.findProfile(this.user).sendChat(
      message.id,
      this.configuration.room,
      textEncoder.encode(message.text),
    );
    const send = () => this.client.update(call, { idempotencyKey: `chat ${message.id}` });
    return unwrapResult(await this.retryUpdate(message, send, "The outcome is unknown. Check the chat.")).room;
  }

  /** Repeats `send` until its outcome is certified. `ageError` is the error for an update that is too old for that. */
  private async retryUpdate<T>(
    { timeMs }: PendingUpdate,
    send: () => Promise<T>,
    ageError: string,
    reportDelay?: () => void,
  ): Promise<T> {
    while (Math.abs(Date.now() - timeMs) < MAX_PENDING_AGE_MS) {
      try {
        return await send();
      } catch (error) {
        if (!isTemporaryError(error)) throw error;
      }
      reportDelay?.();
      await waitForRetry();
    }
    throw new UserError(ageError);
  }

  /** Stores the transfer before it waits for anything else, so that a reload after `reportStored` finishes it. */
  sendTransfer(
    recipient: Uint8Array,
    amount: bigint,
    reportStored: () => void,
    reportDelay: () => void,
  ): Promise<string> {
    const transfer = {
      id: generateId(),
      recipient,
      amount,
      timeMs: Date.now(),
      needsRecipientCheck: true,
    };
    const name: TransferName = `pendingTransfer ${transfer.timeMs} ${transfer.id}`;
    return this.lockTransfer(name, async () => {
      await this.storage.addValue(name, transfer);
      reportStored();
      return this.finishTransfer(name, transfer, reportDelay);
    });
  }

  /** Finishes the transfers that earlier pages left. The result, or the error if one fails, has all their outcomes. */
  async resumeTransfers(reportDelay: () => void): Promise<string> {
    const resumeTransfer = (name: TransferName) =>
      this.lockTransfer(name, async () => {
        const transfer = await this.storage.readValue(name);
        if (!transfer) return "Another tab shows the outcome of a transfer.";
        return this.finishTransfer(name, transfer, reportDelay).catch((error: unknown) => {
          throw new UserError(
            `Transfer of ${transfer.amount} to ${abbreviateKey(transfer.recipient)}: ${describeError(error)}`,
          );
        });
      });
    const results = await Promise.allSettled((await this.storage.listTransfers()).map(resumeTransfer));
    const text = results.map((result) => ("value" in result ? result.value : describeError(result.reason))).join(" ");
    if (results.some(({ status }) => status === "rejected")) throw new UserError(text);
    return text;
  }

  async listPendingTransfers(): Promise<PendingTransfer[]> {
    const transfers = (await this.storage.listTransfers()).map((name) => this.storage.readValue(name));
    return (await Promise.all(transfers)).filter((transfer) => transfer !== undefined);
  }

  /** Returns whether a stored transfer has no tab that holds its lock. */
  async hasOrphanedTransfer(): Promise<boolean> {
    for (const name of await this.storage.listTransfers()) {
      const isOrphaned = async (lock: Lock | null) =>
        lock !== null && (await this.storage.readValue(name)) !== undefined;
      if (await navigator.locks.request(name, { ifAvailable: true }, isOrphaned)) return true;
    }
    return false;
  }

  /** All tabs share a stored transfer, so only one of them works on it at a time. */
  private async lockTransfer(name: TransferName, run: () => Promise<string>): Promise<string> {
    return await navigator.locks.request(name, run);
  }

  private async checkRecipient(transfer: PendingTransfer, reportDelay: () => void): Promise<void> {
    const { recipient, amount } = transfer;
    const send = () => this.client.query(this.findProfile(recipient).hasAccount(recipient), PUBLIC_READ);
    const hasAccount = await this.retryUpdate(transfer, send, `The transfer of ${amount} was not sent.`, reportDelay);
    if (!hasAccount) throw new RefusalError(SERVICE_ERROR_TEXTS.NoSuchUser);
  }

  private async finishTransfer(
    name: TransferName,
    transfer: PendingTransfer,
    reportDelay: () => void,
  ): Promise<string> {
    const { id, recipient, amount } = transfer;
    const [payments, profile] = [this.configuration.payments, this.findProfileIndex(recipient)];
    const call = this.findProfile(this.user).transfer(id, payments, profile, recipient, amount, new Uint8Array());
    try {
      if (transfer.needsRecipientCheck) {
        await this.checkRecipient(transfer, reportDelay);
        await this.storage.writeValue(name, { ...transfer, needsRecipientCheck: false });
      }
      const send = () => this.client.update(call, { idempotencyKey: `transfer ${id}` });
      const result = await this.retryUpdate(
        transfer,
        send,
        `The outcome is unknown. Check whether ${amount} has left your balance.`,
        reportDelay,
      );
      return describeTransfer(transfer, unwrapResult(result).recipient);
    } finally {
      await this.storage.deleteValue(name);
    }
  }
}

function describeTransfer({ amount, recipient }: PendingTransfer, delivery: Delivery): string {
  if (delivery === "Unknown") throw new UserError(`${amount} is debited, but the credit is not settled.`);
  if (typeof delivery === "string") throw new UserError(`${amount} could not be delivered, and was refunded.`);
  return `Transferred ${amount}, as the cluster has certified, to ${abbreviateKey(recipient)}.`;
}
