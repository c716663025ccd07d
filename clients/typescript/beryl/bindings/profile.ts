// Written by `ssc generate typescript`. Do not edit.

import * as ssc from "ssc-client";

export type BalanceSum = { balance: bigint, unsettled_amount: bigint, next_user: PublicKey | null };
export const BalanceSumCodec: ssc.Codec<BalanceSum> = ssc.codec.defer<BalanceSum>(() => ssc.codec.defineStruct({ balance: ssc.codec.u64, unsettled_amount: ssc.codec.u64, next_user: ssc.codec.defineOption(PublicKeyCodec) }));

export type ChatReceipt = { sequence: bigint, room: Delivery };
export const ChatReceiptCodec: ssc.Codec<ChatReceipt> = ssc.codec.defer<ChatReceipt>(() => ssc.codec.defineStruct({ sequence: ssc.codec.u64, room: DeliveryCodec }));

export type Delivery = { Applied: bigint } | "Refused" | "Rejected" | "Failed" | "Denied" | "NotSent" | "Unknown";
export const DeliveryCodec: ssc.Codec<Delivery> = ssc.codec.defer<Delivery>(() => ssc.codec.defineEnum({ Applied: ssc.codec.u64, Refused: null, Rejected: null, Failed: null, Denied: null, NotSent: null, Unknown: null }));

export type Error = "NotAuthorized" | "InvalidArgument" | "InsufficientFunds" | "Cancelled" | "Busy" | "NoSuchUser";
export const ErrorCodec: ssc.Codec<Error> = ssc.codec.defer<Error>(() => ssc.codec.defineEnum({ NotAuthorized: null, InvalidArgument: null, InsufficientFunds: null, Cancelled: null, Busy: null, NoSuchUser: null }));

export type Head = { sequence: bigint, checksum: bigint };
export const HeadCodec: ssc.Codec<Head> = ssc.codec.defer<Head>(() => ssc.codec.defineTupleStruct({ sequence: ssc.codec.u64, checksum: ssc.codec.u64 }));

export type Page = { sequence: bigint, id: bigint, data: Uint8Array };
export const PageCodec: ssc.Codec<Page> = ssc.codec.defer<Page>(() => ssc.codec.defineTupleStruct({ sequence: ssc.codec.u64, id: ssc.codec.u64, data: ssc.codec.bytes }));

export type PublicKey = Uint8Array;
export const PublicKeyCodec: ssc.Codec<PublicKey> = ssc.codec.defer<PublicKey>(() => ssc.codec.defineFixedBytes(32));

export type Transfer = { id: bigint, sequence: bigint, sender: PublicKey, recipient_profile: number, recipient: PublicKey, amount: bigint };
export const TransferCodec: ssc.Codec<Transfer> = ssc.codec.defer<Transfer>(() => ssc.codec.defineTupleStruct({ id: ssc.codec.u64, sequence: ssc.codec.u64, sender: PublicKeyCodec, recipient_profile: ssc.codec.u32, recipient: PublicKeyCodec, amount: ssc.codec.u64 }));

export type TransferReceipt = { sequence: bigint, payments: Delivery, recipient: Delivery };
export const TransferReceiptCodec: ssc.Codec<TransferReceipt> = ssc.codec.defer<TransferReceipt>(() => ssc.codec.defineStruct({ sequence: ssc.codec.u64, payments: DeliveryCodec, recipient: DeliveryCodec }));

/** Builds calls of a `Profile` service, for `Client.update` and `Client.query`. */
export class ProfileCalls {
  readonly $service: string;

  constructor(service: string) {
    this.$service = service;
  }

  /** Overwrites a page of the calling user, and returns the sequence number of the update. */
  setProfile(id: bigint, page: number, data: Uint8Array): ssc.Call<"update", ssc.Result<bigint, Error>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "set_profile",
      argument: [ssc.codec.u64.encode(id), ssc.codec.u32.encode(page), ssc.codec.bytes.encode(data)],
      reply: ssc.codec.defineResult(ssc.codec.u64, ErrorCodec),
    };
  }

  /** Sends a message of the calling user to the room with the index `room`, and waits for it. */
  sendChat(id: bigint, room: number, text: Uint8Array): ssc.Call<"update", ssc.Result<ChatReceipt, Error>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "send_chat",
      argument: [ssc.codec.u64.encode(id), ssc.codec.u32.encode(room), ssc.codec.bytes.encode(text)],
      reply: ssc.codec.defineResult(ChatReceiptCodec, ErrorCodec),
    };
  }

  /** Moves `amount` from the calling user to `recipient`, through the payments service with the index `payments`.
   * The money has moved if the receipt's `recipient` is `Applied`, is unsettled if it is `Unknown`, and is refunded
   * otherwise. */
  transfer(id: bigint, payments: number, recipientProfile: number, recipient: PublicKey, amount: bigint, memo: Uint8Array): ssc.Call<"update", ssc.Result<TransferReceipt, Error>> {
    ssc.codec.checkArgumentCount(arguments.length, 6);
    return {
      kind: "update",
      service: this.$service,
      method: "transfer",
      argument: [ssc.codec.u64.encode(id), ssc.codec.u32.encode(payments), ssc.codec.u32.encode(recipientProfile), PublicKeyCodec.encode(recipient), ssc.codec.u64.encode(amount), ssc.codec.bytes.encode(memo)],
      reply: ssc.codec.defineResult(TransferReceiptCodec, ErrorCodec),
    };
  }

  /** Like `transfer`, but the payments service awaits the credit, which takes one more block. */
  transferWithoutTailCall(id: bigint, payments: number, recipientProfile: number, recipient: PublicKey, amount: bigint, memo: Uint8Array): ssc.Call<"update", ssc.Result<TransferReceipt, Error>> {
    ssc.codec.checkArgumentCount(arguments.length, 6);
    return {
      kind: "update",
      service: this.$service,
      method: "transfer_without_tail_call",
      argument: [ssc.codec.u64.encode(id), ssc.codec.u32.encode(payments), ssc.codec.u32.encode(recipientProfile), PublicKeyCodec.encode(recipient), ssc.codec.u64.encode(amount), ssc.codec.bytes.encode(memo)],
      reply: ssc.codec.defineResult(TransferReceiptCodec, ErrorCodec),
    };
  }

  /** Completes or refunds an unsettled transfer of the calling user. */
  settleTransfer(sequence: bigint): ssc.Call<"update", ssc.Result<Delivery, Error>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "settle_transfer",
      argument: [ssc.codec.u64.encode(sequence)],
      reply: ssc.codec.defineResult(DeliveryCodec, ErrorCodec),
    };
  }

  creditTransfer(senderProfile: number, transfer: Transfer, memo: Uint8Array): ssc.Call<"update", ssc.Result<bigint, Error>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "credit_transfer",
      argument: [ssc.codec.u32.encode(senderProfile), TransferCodec.encode(transfer), ssc.codec.bytes.encode(memo)],
      reply: ssc.codec.defineResult(ssc.codec.u64, ErrorCodec),
    };
  }

  cancelTransfer(sequence: bigint): ssc.Call<"update", ssc.Result<bigint | null, Error>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "cancel_transfer",
      argument: [ssc.codec.u64.encode(sequence)],
      reply: ssc.codec.defineResult(ssc.codec.defineOption(ssc.codec.u64), ErrorCodec),
    };
  }

  creditTopUp(user: PublicKey, id: bigint, amount: bigint): ssc.Call<"update", ssc.Result<null, Error>> {
    ssc.codec.checkArgumentCount(arguments.length, 3);
    return {
      kind: "update",
      service: this.$service,
      method: "credit_top_up",
      argument: [PublicKeyCodec.encode(user), ssc.codec.u64.encode(id), ssc.codec.u64.encode(amount)],
      reply: ssc.codec.defineResult(ssc.codec.unit, ErrorCodec),
    };
  }

  /** Creates `amount` for each of `users`, and their accounts. Only the administrator may call it. */
  mint(users: Array<PublicKey>, amount: bigint): ssc.Call<"update", ssc.Result<null, Error>> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "update",
      service: this.$service,
      method: "mint",
      argument: [ssc.codec.defineArray(PublicKeyCodec).encode(users), ssc.codec.u64.encode(amount)],
      reply: ssc.codec.defineResult(ssc.codec.unit, ErrorCodec),
    };
  }

  /** Stores pages (user, page index, ID, data) from an earlier system. Only the administrator may call it. */
  importPages(pages: Array<[PublicKey, number, bigint, Uint8Array]>): ssc.Call<"update", ssc.Result<null, Error>> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "update",
      service: this.$service,
      method: "import_pages",
      argument: [ssc.codec.defineArray(ssc.codec.defineTuple(PublicKeyCodec, ssc.codec.u32, ssc.codec.u64, ssc.codec.bytes)).encode(pages)],
      reply: ssc.codec.defineResult(ssc.codec.unit, ErrorCodec),
    };
  }

  /** Returns the sequence number of the service's latest update, and the page. */
  getProfile(user: PublicKey, page: number): ssc.Call<"query", [bigint, Page | null]> {
    ssc.codec.checkArgumentCount(arguments.length, 2);
    return {
      kind: "query",
      service: this.$service,
      method: "get_profile",
      argument: [PublicKeyCodec.encode(user), ssc.codec.u32.encode(page)],
      reply: ssc.codec.defineTuple(ssc.codec.u64, ssc.codec.defineOption(PageCodec)),
    };
  }

  getBalance(user: PublicKey): ssc.Call<"query", bigint> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "get_balance",
      argument: [PublicKeyCodec.encode(user)],
      reply: ssc.codec.u64,
    };
  }

  /** Returns whether `user` can receive transfers. */
  hasAccount(user: PublicKey): ssc.Call<"query", boolean> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "has_account",
      argument: [PublicKeyCodec.encode(user)],
      reply: ssc.codec.bool,
    };
  }

  /** Sums a bounded number of balances, from `first_user` on. */
  sumBalances(firstUser: PublicKey | null): ssc.Call<"query", BalanceSum> {
    ssc.codec.checkArgumentCount(arguments.length, 1);
    return {
      kind: "query",
      service: this.$service,
      method: "sum_balances",
      argument: [ssc.codec.defineOption(PublicKeyCodec).encode(firstUser)],
      reply: BalanceSumCodec,
    };
  }

  getHead(): ssc.Call<"query", Head> {
    ssc.codec.checkArgumentCount(arguments.length, 0);
    return {
      kind: "query",
      service: this.$service,
      method: "get_head",
      argument: [],
      reply: HeadCodec,
    };
  }
}
