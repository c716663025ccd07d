/**
 * Subscriptions to the events of a service (docs/events.md).
 *
 * Each lease starts with a certified grant that is bound to a fresh nonce and holds the events so far. Each later batch
 * has its own proof, and must start at the next index. So a gateway can neither alter, omit nor reorder an event, and
 * can withhold the newest ones only until the lease ends.
 */

import { DecodeError, Reader, decodeText } from "./bytes.js";
import { decodeCbor } from "./cbor.js";
import type { Codec } from "./codec.js";
import {
  EventGapError,
  EventsWithheldError,
  ExpiredError,
  MovedError,
  UnknownOutcomeError,
  VerificationError,
  refusedRequestErrors,
} from "./errors.js";
import type { ClusterKeys } from "./keys.js";
import { Domain, computeHash } from "./statement.js";
import { type Exchange, waitForDelay } from "./transport.js";
import { convertToError, setTypeTag } from "./type_tags.js";
import { readHeader, refuseMalformed, verifyCertificate } from "./verification.js";

/** An event that has not arrived this long after its block counts as withheld. */
const MAX_DELIVERY_DELAY_MS = 5000;
/** How long after the end of its lease a response may stay open. */
const LEASE_MARGIN_MS = 2000;
/** The mean delay before a new lease after a failure. It spreads the subscribers that fail together. */
const RETRY_DELAY_MS = 500;
/** A replica without capacity ends a lease at once. The subscription then polls, with a backoff between these bounds. */
const [MIN_POLL_DELAY_MS, MAX_POLL_DELAY_MS] = [100, 8000];
/** A reserved lease is replaced after this time, because a gateway retains its first batches no longer. */
const MAX_RESERVATION_AGE_MS = 10_000;
/** A request for a backlog may take this long beyond two round trips, before the reserved lease gives up its connection. */
const RESERVATION_MARGIN_MS = 1000;

export interface SubscribeOptions {
  /** The index of the first event. By default it is the next one that the service emits. */
  startIndex?: number;
  /**
   * The `serviceId` to which `startIndex` refers, so that a later service of the same name or a restore is noticed.
   * Without it, each index that an earlier service of the name may have used is a gap.
   */
  serviceId?: number;
  /** The parameters of the service's method `authorize_subscription`; see `encodeCbor`. */
  argument?: unknown;
  /** Subscribes anonymously even if the client has a signer, which costs the group less. */
  isAnonymous?: boolean;
  /**
   * Is told of events that are no longer retained, and the subscription continues. By default the error is thrown.
   * If it throws, the subscription ends with that error, and `nextIndex` stays before the gap.
   */
  onGap?: (gap: EventGapError) => void | Promise<void>;
  /** Ends the subscription. */
  signal?: AbortSignal;
}

/** An event that its group has certified. */
export interface CertifiedEvent<T> {
  readonly index: number;
  /** Differs between a deleted service and a later one of the same name, and changes with a restore. */
  readonly serviceId: number;
  /** The time of the block that emitted it. */
  readonly timeMs: number;
  readonly value: T;
}

/** The `EventBatch` of docs/protocol.md. Values are CBOR. */
export interface EventBatch {
  serviceId: number;
  revocationCount: number;
  firstIndex: number;
  events: { timeMs: number; value: Uint8Array }[];
}

/** A certified reply to a subscription request, and the open response in which later batches follow. */
export interface GrantResponse {
  group: number;
  timeMs: number;
  value: Uint8Array;
  exchange: Exchange;
  /** Reports a fault of this response's gateway, and moves to the next. */
  reportFault: (error: Error) => void;
}

/** `isIndexUnbound` says that `startIndex` is above 0, and that the subscriber has no service ID for it. */
export type GrantRequester = (
  startIndex: number | undefined,
  signal: AbortSignal,
  isIndexUnbound: boolean,
) => Promise<GrantResponse>;

interface Lease extends GrantResponse {
  backlog: EventBatch;
  /** `performance.now()` when the grant arrived. */
  startMs: number;
  durationMs: number;
  /** It is false if the backlog does not reach the newest event. */
  hasLeaseEnd: boolean;
}

/** Decodes `response`, and limits it to the duration of its lease. */
function openLease(response: GrantResponse): Lease {
  const [{ leaseEndMs, backlog }, startMs] = [decodeGrant(response.value), performance.now()];
  const durationMs = Math.max((leaseEndMs ?? 0) - response.timeMs, 0);
  response.exchange.setTimeout(durationMs + LEASE_MARGIN_MS);
  return { ...response, backlog, startMs, durationMs, hasLeaseEnd: leaseEndMs !== undefined };
}

function isSameGeneration(first: EventBatch, second: EventBatch): boolean {
  return first.serviceId === second.serviceId && first.revocationCount === second.revocationCount;
}

function readBatch(reader: Reader): EventBatch {
  const [serviceId, revocationCount, firstIndex] = [reader.readUint(), reader.readUint(), reader.readUint()];
  const events = [];
  for (let count = reader.readUint(); count > 0; count--) {
    events.push({ timeMs: reader.readUint(), value: reader.readBytes() });
  }
  return { serviceId, revocationCount, firstIndex, events };
}

/** Decodes the value of a certified reply to a subscription request. */
export function decodeGrant(value: Uint8Array): { leaseEndMs: number | undefined; backlog: EventBatch } {
  const reader = new Reader(value);
  const leaseEndMs = reader.readVariant([false, true]) ? reader.readUint() : undefined;
  const backlog = readBatch(reader);
  reader.expectEnd();
  return { leaseEndMs, backlog };
}

/**
 * Returns the batch in `frame` if `group` certified it for `service`.
 *
 * @param frame The fields of an `Events` message.
 * @throws VerificationError
 */
export function verifyEvents(keys: ClusterKeys, group: number, service: string, frame: Uint8Array) {
  return refuseMalformed(async (): Promise<EventBatch> => {
    const reader = new Reader(frame);
    const [header, leafIndex, leafOffset] = [readHeader(reader), reader.readUint(), reader.offset];
    if (decodeText(reader.readBytes()) !== service) throw new VerificationError(`the events are not of ${service}`);
    const batch = readBatch(reader);
    const leaf = await computeHash(Domain.Events, frame.subarray(leafOffset, reader.offset));
    await verifyCertificate(keys, group, header, leaf, leafIndex, reader);
    return batch;
  });
}

/** Returns whether a new subscription request may succeed after `error`. */
function isTemporaryFailure(error: unknown): boolean {
  if (error instanceof UnknownOutcomeError) return !refusedRequestErrors.has(error);
  return error instanceof ExpiredError || error instanceof MovedError;
}

/** When a subscriber has waited for the frames of a lease. The time of its verification and its application is no delay of a gateway. */
class WaitLog {
  /** In the time of `performance.now`, oldest first. */
  private readonly waits: { startMs: number; endMs: number }[] = [];

  constructor(private readonly lease: Lease) {}

  /** Adds a wait that ends now. */
  addWait(startMs: number): void {
    const [last, endMs] = [this.waits.at(-1), performance.now()];
    if (last && startMs - last.endMs < 1) last.endMs = endMs;
    else this.waits.push({ startMs, endMs });
  }

  /** Reports the gateway and returns `true`, if the subscriber has waited too long since the block of the first event of `batch`. */
  reportDelay({ firstIndex, events }: EventBatch): boolean {
    const blockMs = this.lease.startMs + (events[0]?.timeMs ?? Infinity) - this.lease.timeMs;
    const laterWaits = this.waits.slice(this.waits.findLastIndex(({ endMs }) => endMs <= blockMs) + 1);
    const delayMs = laterWaits.reduce((sum, { startMs, endMs }) => sum + endMs - Math.max(startMs, blockMs), 0);
    if (delayMs > MAX_DELIVERY_DELAY_MS) this.lease.reportFault(new EventsWithheldError(firstIndex, delayMs));
    return delayMs > MAX_DELIVERY_DELAY_MS;
  }
}

/** The events of one service, in order and without a silent gap. Iterate over it once, or close it. */
export class Subscription<T> implements AsyncIterable<CertifiedEvent<T>> {
  static {
    setTypeTag(this, "ssc.Subscription");
  }

  private readonly controller = new AbortController();
  private lease: Lease | undefined;
  /** The lease that a lagging subscriber takes at the newest event, so that its backlogs only need to reach a fixed index. */
  private reservedLease: Lease | undefined;
  private reservationTimeoutMs = 0;
  /** The time of `performance.now` before which no lease is reserved. */
  private nextReservationMs = 0;
  private index: number | undefined;
  private knownServiceId: number | undefined;
  private readonly forwardAbort = () => this.close();

  /** Use `Client.subscribe`. */
  constructor(
    private readonly keys: ClusterKeys,
    private readonly service: string,
    private readonly event: Pick<Codec<T>, "decode">,
    private readonly options: SubscribeOptions,
    private readonly requestGrant: GrantRequester,
  ) {
    // A cursor from JSON or SQL has `null` for a missing service ID.
    [this.index, this.knownServiceId] = [options.startIndex, options.serviceId ?? undefined];
    if (options.signal?.aborted) this.close();
    else options.signal?.addEventListener("abort", this.forwardAbort);
  }

  /** The index of the next event, from which a later subscription resumes. */
  get nextIndex(): number {
    return this.index ?? 0;
  }

  /** The ID to which `nextIndex` refers. A later subscription needs both. */
  get serviceId(): number {
    return this.knownServiceId ?? 0;
  }

  private get isIndexUnbound(): boolean {
    return this.knownServiceId === undefined && this.nextIndex > 0;
  }

  /** Ends the iteration and closes the connection. */
  close(): void {
    // The option `signal` of `addEventListener` would not do: in Node 20, garbage collection disables it.
    this.options.signal?.removeEventListener("abort", this.forwardAbort);
    this.controller.abort();
  }

  /** Gets the first grant. */
  async start(): Promise<this> {
    try {
      while (!this.lease)
        this.lease = await this.acceptGrant(
          await this.requestGrant(this.index, this.controller.signal, this.isIndexUnbound),
        );
      return this;
    } catch (error) {
      this.close();
      throw error;
    }
  }

  async *[Symbol.asyncIterator](): AsyncGenerator<CertifiedEvent<T>, void> {
    const { signal } = this.controller;
    let lease = this.lease;
    if (!lease) throw new TypeError("the subscription has been iterated before");
    this.lease = undefined;
    let shortLeaseCount = 0;
    try {
      while (lease) {
        let batch: EventBatch | undefined = lease.backlog;
        const waits = new WaitLog(lease);
        let [hasFailed, isLate] = [false, false];
        while (batch) {
          for (const { timeMs, value } of batch.events) {
            if (signal.aborted) return;
            const event = { index: this.nextIndex, serviceId: batch.serviceId, timeMs, value: this.decodeEvent(value) };
            this.index = event.index + 1;
            yield event;
          }
          if (isLate) break;
          try {
            batch = await this.receiveBatch(lease, waits);
          } catch (error) {
            [batch, hasFailed] = [undefined, true];
            if (!signal.aborted) lease.reportFault(convertToError(error));
          }
          isLate = batch !== undefined && waits.reportDelay(batch);
        }
        lease.exchange.close();
        const endedLease: Lease = lease;
        const isShort = !hasFailed && endedLease.hasLeaseEnd && performance.now() - lease.startMs < MIN_POLL_DELAY_MS;
        shortLeaseCount = isShort ? shortLeaseCount + 1 : 0;
        if (shortLeaseCount > 2) lease.reportFault(new Error(`${shortLeaseCount} leases in a row have ended at once`));
        if (shortLeaseCount > 1) {
          const backoffMs = Math.min(MIN_POLL_DELAY_MS * 2 ** (shortLeaseCount - 2), MAX_POLL_DELAY_MS);
          await waitForDelay((backoffMs * (1 + Math.random())) / 2, signal);
        }
        if (!endedLease.hasLeaseEnd && !hasFailed) await this.reserveLease();
        lease = await this.renewLease(hasFailed);
        if (lease?.backlog.revocationCount !== endedLease.backlog.revocationCount) shortLeaseCount = 0;
        if (lease && !isLate) waits.reportDelay(lease.backlog);
      }
    } finally {
      this.close();
    }
  }

  private decodeEvent(value: Uint8Array): T {
    try {
      return this.event.decode(decodeCbor(value));
    } catch (error) {
      if (!(error instanceof DecodeError)) throw error;
      throw new DecodeError(`event ${this.nextIndex} of ${this.service}: ${error.message}`);
    }
  }

  /** Returns `undefined` if further events need a new grant. */
  private async receiveBatch({ exchange, group, backlog }: Lease, waits: WaitLog): Promise<EventBatch | undefined> {
    const waitStartMs = performance.now();
    const frame = await exchange.readFrame().finally(() => waits.addWait(waitStartMs));
    // After a handover, the request for the next grant follows the group to its new key.
    if (!frame || new Reader(frame).readUint() !== this.keys.groups[group]?.epoch) return undefined;
    const batch = await verifyEvents(this.keys, group, this.service, frame);
    if (!isSameGeneration(batch, backlog)) {
      throw new VerificationError("the events belong to another generation than the grant");
    }
    if (batch.firstIndex !== this.index || batch.events.length === 0) {
      throw new VerificationError(
        `${batch.events.length} events from index ${batch.firstIndex}; expected ${this.index}`,
      );
    }
    return batch;
  }

  /** Retries until the service has decided. Returns `undefined` once the subscription is closed. */
  private async renewLease(hasFailed: boolean): Promise<Lease | undefined> {
    const { signal } = this.controller;
    for (;;) {
      if (hasFailed) await waitForDelay(RETRY_DELAY_MS * (0.5 + Math.random()), signal);
      if (signal.aborted) return undefined;
      const response = await this.requestBacklog().catch((error: unknown) => {
        if (!isTemporaryFailure(error)) throw error;
      });
      const lease = response && (await this.acceptGrant(response));
      if (lease) return this.joinReservedLease(lease);
      this.dropReservedLease();
      hasFailed = !response;
    }
  }

  /** The reserved lease may hold the last connection that a browser or a gateway allows, so it ends if this is slow. */
  private requestBacklog(): Promise<GrantResponse> {
    const suspendReservations = () => {
      this.dropReservedLease();
      this.nextReservationMs = performance.now() + MAX_RESERVATION_AGE_MS;
    };
    const timer = this.reservedLease && setTimeout(suspendReservations, this.reservationTimeoutMs);
    return this.requestGrant(this.index, this.controller.signal, this.isIndexUnbound).finally(() =>
      clearTimeout(timer),
    );
  }

  /** Returns the reserved lease, unless it is too old. */
  private getReservedLease(): Lease | undefined {
    const { startMs = 0, durationMs = 0 } = this.reservedLease ?? {};
    if (performance.now() >= startMs + Math.min(durationMs, MAX_RESERVATION_AGE_MS)) this.dropReservedLease();
    return this.reservedLease;
  }

  private dropReservedLease(): void {
    this.reservedLease?.exchange.close();
    this.reservedLease = undefined;
  }

  private async reserveLease(): Promise<void> {
    const startMs = performance.now();
    if (this.getReservedLease() || startMs < this.nextReservationMs || this.controller.signal.aborted) return;
    // The request for the next backlog reports a lasting error.
    const response = await this.requestGrant(undefined, this.controller.signal, false).catch(() => undefined);
    this.reservedLease = response && openLease(response);
    this.reservationTimeoutMs = 2 * (performance.now() - startMs) + RESERVATION_MARGIN_MS;
  }

  /** Returns the reserved lease with the backlog of `lease` if that reaches it, and otherwise `lease`. */
  private joinReservedLease(lease: Lease): Lease {
    const [reserved, { backlog }] = [this.getReservedLease(), lease];
    if (!reserved) return lease;
    const eventCount = reserved.backlog.firstIndex - backlog.firstIndex;
    const isUseful = !lease.hasLeaseEnd && eventCount >= 0 && isSameGeneration(backlog, reserved.backlog);
    if (!isUseful) this.dropReservedLease();
    if (!isUseful || eventCount > backlog.events.length) return lease;
    lease.exchange.close();
    this.reservedLease = undefined;
    return { ...reserved, backlog: { ...backlog, events: backlog.events.slice(0, eventCount) } };
  }

  /** Reports a gap before the backlog. Returns `undefined` if the service is new, so that it needs another grant. */
  private async acceptGrant(response: GrantResponse): Promise<Lease | undefined> {
    const lease = openLease(response);
    const { backlog } = lease;
    const expectedIndex = this.index ?? backlog.firstIndex;
    // Only the grant for an index that an earlier service may have used has neither a lease nor an event.
    const isAmbiguous = this.isIndexUnbound && !lease.hasLeaseEnd && backlog.events.length === 0;
    const isNewService = isAmbiguous || (this.knownServiceId ?? backlog.serviceId) !== backlog.serviceId;
    const previousCursor = [this.index, this.knownServiceId];
    [this.index, this.knownServiceId] = [isNewService ? 0 : backlog.firstIndex, backlog.serviceId];
    if (isNewService || this.index !== expectedIndex) {
      const gap = new EventGapError(expectedIndex, this.index, isNewService);
      if (!this.options.onGap) throw gap;
      try {
        await this.options.onGap(gap);
      } catch (error) {
        [this.index, this.knownServiceId] = previousCursor;
        throw error;
      }
    }
    if (!isNewService) return lease;
    response.exchange.close();
    return undefined;
  }
}
