/** Beryl's operations for one user, without the page. */

import * as ssc from "ssc-client";

import { ProfileCalls, type Error as ServiceError } from "./bindings/profile.js";
import { RoomCalls } from "./bindings/room.js";
import type { PendingTransfer, Storage } from "./storage.js";

const NAME_PAGE = 0;
const PUBLIC_READ = { isAnonymous: true };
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

  /** Returns the latest messages with a sequence number above `lastSequence`, oldest first. */
  async readMessages(lastSequence: bigint): Promise<Message[]> {
    const { sequence } = await this.client.query(this.room.getHead(), PUBLIC_READ);
    const length = Math.min(Number(sequence - lastSequence), MAX_MESSAGE_COUNT);
    const calls = Array.from({ length }, (_, index) => this.room.getEntry(sequence - BigInt(length - 1 - index)));
    const entries = await Promise.all(calls.map((call) => this.client.query(call, PUBLIC_READ)));
    return entries.flatMap((entry) =>
      entry ? { ...entry, text: textDecoder.decode(entry.text.subarray(0, 4000)) } : [],
    );
  }

  async sendMessage(text: string): Promise<void> {
    const call = this.findProfile(this.user).sendChat(generateId(), this.configuration.room, ssc.encodeText(text));
    const { room } = unwrapResult(await this.client.update(call));
    if (typeof room === "string") throw new Error(`The room did not confirm the message: ${room}.`);
  }

  private buildTransfer(recipient: Uint8Array, amount: bigint) {
    const [payments, profile] = [this.configuration.payments, this.findProfileIndex(recipient)];
    return this.findProfile(this.user).transfer(generateId(), payments, profile, recipient, amount, new Uint8Array());
  }

  /** Stores the signed transfer before it is sent, so that a reload repeats the request and not the payment. */
  async sendTransfer(recipient: Uint8Array, amount: bigint, reportDelay: () => void): Promise<string> {
    const transfer = { request: await this.client.prepareUpdate(this.buildTransfer(recipient, amount)), amount };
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

  private async finishTransfer({ request, amount }: PendingTransfer, reportDelay: () => void): Promise<string> {
    let outcome: ssc.CertifiedOutcome | undefined;
    while (!(outcome = await this.client.submit(request).catch(() => undefined))) {
      reportDelay();
      await new Promise((resolve) => setTimeout(resolve, 1000));
    }
    await this.storage.deleteValue("pendingTransfer");
    if (outcome.kind === "unknown") {
      throw new Error(`The outcome of the transfer of ${amount} is unknown (${outcome.reason}). Check your balance.`);
    }
    const { recipient } = unwrapResult(ssc.decodeReply(request, outcome, this.buildTransfer(this.user, amount).reply));
    if (recipient === "Unknown") throw new Error(`${amount} is debited, but the credit is not settled.`);
    if (typeof recipient === "string") throw new Error(`The transfer was refunded: ${recipient}.`);
    return `Transferred ${amount}, certified in block ${outcome.height} of group ${outcome.group}.`;
  }
}
