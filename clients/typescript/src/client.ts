/** The verifying client: its operations, their signatures and its clock. */

import { AddedGroups } from "./added_groups.js";
import { encodeHex, joinBytes } from "./bytes.js";
import { type CborValue, decodeCbor, encodeCbor } from "./cbor.js";
import { ClientClock } from "./clock.js";
import type { Codec } from "./codec.js";
import type { Delegation } from "./delegation.js";
import {
  ClockSkewError,
  DelegationExpiredError,
  ExpiredError,
  FailedError,
  IdempotencyKeyReusedError,
  MovedError,
  OutcomeWithheldError,
  RejectedError,
  UnknownOutcomeError,
} from "./errors.js";
import {
  type ConnectionOptions,
  DEFAULT_TIMEOUT_MS,
  Gateways,
  MAX_BACKOFF_MS,
  type OperationLimits,
  type VerifiedResponse,
} from "./gateways.js";
import { InspectionKind, Inspector } from "./inspection.js";
import { type Signer, validateClusterKeys } from "./keys.js";
import { type OptionTypes, checkOptions } from "./options.js";
import type { CertifiedOutcome } from "./outcome.js";
import { checkPlatform } from "./platform.js";
import {
  ActionKind,
  type PreparedRequest,
  SUBSCRIPTION_KINDS,
  computeNameHash,
  computeRequestId,
  encodeCall,
  encodeSubscription,
  prepareRequest,
  readService,
  routeService,
} from "./request.js";
import type { CertifiedRoute } from "./route_certificate.js";
import { Routes, computeHopDelayMs } from "./routes.js";
import { type SubscribeOptions, Subscription } from "./subscription.js";
import { waitForDelay } from "./transport.js";
import { isMap, setTypeTag } from "./type_tags.js";

export interface ClientOptions extends ConnectionOptions {
  /** Signs updates, queries, subscriptions and lookups. Without it, the client is anonymous and cannot update. */
  signer?: Signer;
  /** Makes `signer` a device key, which acts as the account of the delegation. */
  delegation?: Delegation;
  /** The expiry of new requests, at most half the cluster's maximum. The default is 30 s. */
  requestLifetimeMs?: number;
}

export interface RequestOptions {
  /** Ends the operation with an `UnknownOutcomeError`, because a request that was sent may still run. */
  signal?: AbortSignal;
}

export interface QueryOptions extends RequestOptions {
  /** Sends a public query even if the client has a signer, which costs the group less. */
  isAnonymous?: boolean;
}

export interface UpdateOptions extends RequestOptions {
  /**
   * Of all updates of the account to the service with this key, only the first runs, and the others get its outcome for
   * 24 hours. So after any error, the same call with the same key is safe, also from another device.
   */
  idempotencyKey?: string;
  /** Gets each signed request before it is first sent, to store it. If it throws, that request is not sent. */
  onPrepared?: (request: PreparedRequest) => void | Promise<void>;
}

const CLIENT_OPTION_TYPES: OptionTypes<ClientOptions> = {
  clusterKeys: "an object",
  gateways: "an array of URLs without ? and #",
  signer: "an object",
  delegation: "an object",
  requestLifetimeMs: "a number",
  timeoutMs: "a number",
  attemptTimeoutMs: "a number",
  onAttemptError: "a function",
};
const REQUEST_OPTION_TYPES: OptionTypes<RequestOptions> = { signal: "an AbortSignal" };
const QUERY_OPTION_TYPES: OptionTypes<QueryOptions> = { ...REQUEST_OPTION_TYPES, isAnonymous: "a boolean" };
const UPDATE_OPTION_TYPES: OptionTypes<UpdateOptions> = {
  ...REQUEST_OPTION_TYPES,
  // Its encoding checks it, also for `prepareUpdate`.
  idempotencyKey: "any value",
  onPrepared: "a function",
};
const SUBSCRIBE_OPTION_TYPES: OptionTypes<SubscribeOptions> = {
  ...QUERY_OPTION_TYPES,
  startIndex: "a number",
  serviceId: "an unsigned integer",
  argument: "any value",
  onGap: "a function",
};

/** A call of a method whose reply is a `T`. Generated bindings return these. */
export interface Call<Kind extends "update" | "query", T> {
  readonly kind: Kind;
  readonly service: string;
  readonly method: string;
  /** The parameters as an array, or as an object by name; see `encodeCbor`. */
  readonly argument: unknown;
  readonly reply: Pick<Codec<T>, "decode">;
}

/** Returns a call without bindings, whose reply is the decoded CBOR item. */
export function buildCall<Kind extends "update" | "query">(
  kind: Kind,
  service: string,
  method: string,
  argument: unknown = [],
): Call<Kind, CborValue> {
  return { kind, service, method, argument, reply: { decode: (item) => item } };
}

function encodeAction(kind: number, call: Call<"update" | "query", unknown>): Uint8Array {
  const name = Object.keys({ ...UPDATE_OPTION_TYPES, ...QUERY_OPTION_TYPES }).find((name) => name in call);
  if (name !== undefined) throw new TypeError(`${name} is no property of a call; pass it in the options`);
  return encodeCall(kind, call.service, call.method, encodeCbor(call.argument));
}

/** Returns the reply in the `outcome` of `request`, or throws the error for any other outcome. */
export function decodeReply<T>(
  request: PreparedRequest,
  outcome: CertifiedOutcome,
  reply: Pick<Codec<T>, "decode">,
): T {
  return reply.decode(decodeCbor(getReplyValue(request, outcome)));
}

function getReplyValue(request: PreparedRequest, outcome: CertifiedOutcome): Uint8Array {
  switch (outcome.kind) {
    case "replied":
      return outcome.value;
    case "rejected":
      if (outcome.reason === "IdempotencyKeyReused") throw new IdempotencyKeyReusedError(outcome.message);
      throw new RejectedError(outcome.reason, outcome.message);
    case "failed":
      throw new FailedError(outcome.reason, outcome.hasCommitted, outcome.message);
    case "expired":
      throw new ExpiredError(outcome.timeMs);
    case "moved":
      throw new MovedError(outcome.route.group);
    case "pending":
      throw new UnknownOutcomeError(request, new Error("the request is accepted and has not finished"));
    case "unknown":
      if (outcome.reason === "OutcomeWithheld") throw new OutcomeWithheldError();
      throw new UnknownOutcomeError(request, new Error(`the group answered ${outcome.reason}`));
  }
}

/** Returns whether another request with the same idempotency key may still run after `outcome`. */
function leavesKeyFree(outcome: CertifiedOutcome): boolean {
  if (outcome.kind === "failed") return outcome.reason === "StorageFull" && !outcome.hasCommitted;
  return outcome.kind === "rejected" || outcome.kind === "expired" || outcome.kind === "moved";
}

/** A nonce, an expiry of one byte and a digest. */
const MIN_REFERENCE_BYTES = 16 + 1 + 32;
/** A group declines a request whose delegation expires later than this after it. */
const MAX_DELEGATION_LIFETIME_MS = 90 * 86_400_000;
/** A step that another one may have to follow gets the timeout, up to the default one, divided by this. */
const STEP_TIMEOUT_DIVISOR = 4;
/** How long a read waits for the first answer of a group before its route is checked. It doubles for each check. */
const FIRST_CHECK_DELAY_MS = 250;
/**
 * No hop starts in the last part of the timeout, which is the timeout divided by this. A request that the deadline
 * interrupts has an unknown outcome, while `moved` proves that the update never ran.
 */
const LAST_HOP_DIVISOR = 8;

type OperationOptions = OperationLimits & Pick<UpdateOptions, "onPrepared">;

/** An action with all that its requests need. */
interface Operation {
  group: number;
  action: Uint8Array;
  isSigned: boolean;
  idempotencyKey?: string;
  /** The service that the action calls. */
  service?: string;
  /** Whether the request has expired, so that its group only checks the route. */
  isProbe?: boolean;
  /** The update that a lookup asks for. */
  update?: PreparedRequest;
}

/** Returns the operation whose outcome is `moved`, or else shows that its group hosts `service`. */
function buildProbe(service: string, group: number): Operation & { service: string } {
  const action = encodeCall(ActionKind.Query, service, "authorize_subscription", new Uint8Array());
  return { group, action, isSigned: false, service, isProbe: true };
}

/** Returns the last expiry of a request that a retired group may have run, if `status` is its `RetirementStatus`. */
function readMaxRequestExpiryMs(status: CborValue | undefined): number {
  const readField = (value: unknown, name: string) => (isMap(value) ? value.get(name) : undefined);
  return Number(readField(readField(status, "Drained"), "max_request_expiry") ?? Infinity);
}

export class Client {
  static {
    setTypeTag(this, "ssc.Client");
  }

  private readonly gateways: Gateways;
  private readonly routes: Routes;
  private readonly inspector: Inspector;
  private readonly addedGroups: AddedGroups;
  /** The requests that this client has routed, so that it trusts the keys of their groups. */
  private readonly ownRequests = new WeakSet<PreparedRequest>();
  private readonly clock = new ClientClock();
  private readonly options: ClientOptions;
  private readonly timeoutMs: number;
  private readonly stepTimeoutMs: number;

  constructor(options: ClientOptions) {
    checkOptions("Client", options, CLIENT_OPTION_TYPES);
    const { clusterKeys, signer, delegation } = options;
    validateClusterKeys(clusterKeys);
    checkPlatform();
    if (delegation && (!signer || encodeHex(signer.publicKey) !== delegation.device.toLowerCase())) {
      throw new RangeError(`the delegation needs the signer of the device ${delegation.device}`);
    }
    // Handovers change the entries of this copy.
    this.options = { ...options, clusterKeys: { ...clusterKeys, groups: [...clusterKeys.groups] } };
    this.timeoutMs = options.timeoutMs ?? DEFAULT_TIMEOUT_MS;
    this.stepTimeoutMs = Math.min(this.timeoutMs, DEFAULT_TIMEOUT_MS) / STEP_TIMEOUT_DIVISOR;
    this.gateways = new Gateways(this.options);
    this.routes = new Routes(this.options.clusterKeys);
    this.inspector = new Inspector(this.options.clusterKeys, this.gateways, this.clock);
    this.addedGroups = new AddedGroups(this.options.clusterKeys, this.inspector);
  }

  /** Returns the local time, corrected if a group has shown that it is wrong. */
  getTimeMs(): number {
    return this.clock.readCorrectedTimeMs();
  }

  /** Runs an update method at most once, and returns its certified reply. */
  async update<T>(call: Call<"update", T>, options: UpdateOptions = {}): Promise<T> {
    checkOptions("update", options, UPDATE_OPTION_TYPES);
    const limits = this.createLimits(options);
    const operation = await this.describeUpdate(call, options.idempotencyKey);
    const { request, outcome } = await this.runOperation(operation, { ...limits, onPrepared: options.onPrepared });
    return decodeReply(request, outcome, call.reply);
  }

  /** Runs a query method as a certified read, which reflects every update that was acknowledged before it. */
  async query<T>(call: Call<"query", T>, options: QueryOptions = {}): Promise<T> {
    checkOptions("query", options, QUERY_OPTION_TYPES);
    const action = encodeAction(ActionKind.Query, call);
    const { request, outcome } = await this.runRead(call.service, action, options);
    return decodeReply(request, outcome, call.reply);
  }

  /**
   * Subscribes to the events of `service`, which `event` decodes. It resolves once the service has admitted the caller,
   * and the subscription then has every later event. If it does not, that is a `RejectedError`, here or in the iteration.
   */
  async subscribe<T>(service: string, event: Pick<Codec<T>, "decode">, options: SubscribeOptions = {}) {
    checkOptions("subscribe", options, SUBSCRIBE_OPTION_TYPES);
    if (typeof event?.decode !== "function") throw new TypeError("the second parameter of subscribe must be a codec");
    const requestGrant = async (startIndex: number | undefined, signal: AbortSignal, isIndexUnbound: boolean) => {
      const kind = isIndexUnbound ? ActionKind.SubscribeWithoutServiceId : ActionKind.Subscribe;
      const action = encodeSubscription(service, encodeCbor(options.argument ?? []), startIndex, kind);
      const { request, outcome, ...response } = await this.runRead(service, action, { ...options, signal });
      return { ...response, group: outcome.group, timeMs: outcome.timeMs, value: getReplyValue(request, outcome) };
    };
    return new Subscription(this.options.clusterKeys, service, event, options, requestGrant).start();
  }

  /** Signs an update for `submit`. */
  async prepareUpdate(call: Call<"update", unknown>, idempotencyKey?: string): Promise<PreparedRequest> {
    const limits = { ...this.createLimits({}), isOptional: true };
    const operation = await this.describeUpdate(call, idempotencyKey);
    // If no group answers, `submit` learns the outcome once this one returns or is retired.
    await this.routeUpdate(operation, this.createStepLimits(limits));
    // Without a correction, an untimely delegation cannot sign a valid request, so the correction is retried.
    const isOptional = !this.isDelegationUntimely(operation.group);
    await this.refreshCorrection(operation.group, { ...limits, isOptional });
    return this.signOperation(operation);
  }

  /** Sends an update until its outcome is certified. Submitting it again returns the recorded outcome. */
  async submit(request: PreparedRequest, options: RequestOptions = {}): Promise<CertifiedOutcome> {
    checkOptions("submit", options, REQUEST_OPTION_TYPES);
    const limits = this.createLimits(options);
    await this.learnRequestGroup(request, limits);
    const proveMove = () => this.proveMove(request, request.expiryMs, limits);
    const response = await this.gateways.sendRequest(request, { ...limits, proveMove });
    // A group retains the outcomes of expired requests after their services have left it.
    if (response.outcome.timeMs <= request.expiryMs) this.gateways.recordHost(response.outcome);
    this.correctClock(response);
    await this.learnRoute(response.outcome, limits);
    return response.outcome;
  }

  /**
   * Returns the certified status of an earlier update of the same account, without running it. For that of another account
   * or cluster, it throws an `UnknownOutcomeError`.
   */
  async lookup(request: PreparedRequest, options: RequestOptions = {}): Promise<CertifiedOutcome> {
    checkOptions("lookup", options, REQUEST_OPTION_TYPES);
    const [action, limits] = [joinBytes([[ActionKind.Lookup], request.reference]), this.createLimits(options)];
    // The group computes the ID from the sender of the lookup, so it would certify the absence of another request.
    const id = await computeRequestId(this.options.clusterKeys, request.group, this.options, request.reference);
    if (this.options.signer && encodeHex(id) !== encodeHex(request.id)) {
      const cause = "it is of another account or cluster than this client; submit it again, which needs no key";
      throw new UnknownOutcomeError(request, new Error(cause));
    }
    await this.learnRequestGroup(request, limits);
    try {
      return (await this.runOperation({ group: request.group, action, isSigned: true, update: request }, limits))
        .outcome;
    } catch (error) {
      // The error must name the update, which is what the caller would submit again.
      throw error instanceof UnknownOutcomeError ? new UnknownOutcomeError(request, error.cause) : error;
    }
  }

  private createLimits({ signal }: RequestOptions): OperationLimits {
    return { signal, deadlineMs: performance.now() + this.timeoutMs };
  }

  /** Returns the limits of a step that must leave time for another one. */
  private createStepLimits(limits: OperationLimits): OperationLimits {
    const [{ gateways }, { attemptTimeoutMs }] = [this.options, this.gateways];
    // A long timeout leaves time for an attempt at each gateway.
    const attemptsMs = Math.min(gateways.length * attemptTimeoutMs, this.timeoutMs / STEP_TIMEOUT_DIVISOR);
    const deadlineMs = Math.min(limits.deadlineMs, performance.now() + Math.max(this.stepTimeoutMs, attemptsMs));
    return { signal: limits.signal, deadlineMs, isOptional: limits.isOptional };
  }

  private async describeUpdate(call: Call<"update", unknown>, idempotencyKey: string | undefined): Promise<Operation> {
    const [{ service }, action] = [call, encodeAction(ActionKind.Update, call)];
    if (!this.options.signer) throw new TypeError("an update needs the client option signer");
    return { group: await this.routes.routeService(service), action, isSigned: true, idempotencyKey, service };
  }

  private async runRead(service: string, action: Uint8Array, options: QueryOptions) {
    const [limits, isSigned] = [this.createLimits(options), !options.isAnonymous && !!this.options.signer];
    let group = await this.routes.routeService(service);
    if (this.gateways.failedGroups.has(group)) ({ group } = await this.checkRoute(service, group, limits));
    return this.runRoutedRead({ group, action, isSigned, service }, limits);
  }

  /** Runs a read, which continues while its route is checked. Only another group replaces it. */
  private async runRoutedRead(read: Operation & { service: string }, limits: OperationLimits) {
    const stepMs = this.stepTimeoutMs;
    // It grows across groups, so that old certificates from a faulty gateway cannot replace each request.
    let delayMs = this.gateways.answeredGroups.has(read.group) ? stepMs : Math.min(stepMs, FIRST_CHECK_DELAY_MS);
    for (let nextGroup: number | undefined = read.group; ;) {
      const operation = { ...read, group: nextGroup };
      const [readController, checkController] = [new AbortController(), new AbortController()];
      nextGroup = undefined;
      const abortStaleRead = async () => {
        const { signal } = checkController;
        for (let maxDelayMs = stepMs; nextGroup === undefined; delayMs = Math.min(2 * delayMs, stepMs)) {
          await waitForDelay(Math.min(delayMs, maxDelayMs), signal);
          if (signal.aborted) return;
          const checkedGroup = operation.group;
          const { group: host, hasFailed } = await this.checkRoute(read.service, checkedGroup, { ...limits, signal });
          // A check that no gateway has answered is repeated like any other failed request.
          maxDelayMs = hasFailed ? MAX_BACKOFF_MS : stepMs;
          if (host !== operation.group && host !== checkedGroup && !signal.aborted) nextGroup = host;
        }
        readController.abort();
      };
      abortStaleRead().catch((error: unknown) => readController.abort(error));
      // In Node 20, `AbortSignal.any` would leave an entry in the signal of the caller for each read.
      const forwardAbort = () => readController.abort(limits.signal?.reason);
      if (limits.signal?.aborted) forwardAbort();
      limits.signal?.addEventListener("abort", forwardAbort);
      try {
        const response = await this.runOperation(operation, { ...limits, signal: readController.signal });
        response.exchange.setSignal(limits.signal);
        if (nextGroup === undefined) return response;
        response.exchange.close();
      } catch (error) {
        if (nextGroup === undefined) throw error;
      } finally {
        limits.signal?.removeEventListener("abort", forwardAbort);
        checkController.abort();
      }
    }
  }

  /**
   * Sets the group of the update `operation`. Only its group can prove that an update which was sent never runs, so this waits
   * until a group is known to answer. Otherwise it returns why none has.
   */
  private async routeUpdate(operation: Operation, limits: OperationLimits): Promise<Error | undefined> {
    const { group, service = "" } = operation;
    if (this.gateways.isInService(group) && !this.gateways.failedGroups.has(group)) return undefined;
    const checked = await this.checkRoute(service, group, limits);
    operation.group = checked.group;
    if (checked.isAnswering) return undefined;
    try {
      operation.group = (await this.runRoutedRead(buildProbe(service, checked.group), limits)).outcome.group;
      return undefined;
    } catch (error) {
      if (!(error instanceof UnknownOutcomeError)) throw error;
      operation.group = error.request.group;
      return error.cause;
    }
  }

  /**
   * Returns the group for `service` instead of `group`, which may be unable to report that the service has left it. If `group`
   * has answered or failed, the client follows the routes from the group to which the name hashes. The learned route
   * stays unless they pass `group` or end at a host.
   */
  private async checkRoute(service: string, group: number, operationLimits: OperationLimits) {
    const [keys, { answeredGroups, failedGroups }] = [this.options.clusterKeys, this.gateways];
    const [limits, visitedGroups] = [this.createStepLimits(operationLimits), new Set<number>()];
    let host = answeredGroups.has(group) || failedGroups.has(group) ? await routeService(keys, service) : group;
    let isAnswering = false;
    while (!visitedGroups.has(host)) {
      visitedGroups.add(host);
      const answer = await this.gateways.fetchRoute(host, service, limits);
      if (typeof answer === "object" && this.learnCertifiedRoute(host, answer)) {
        host = answer.route.group;
        continue;
      }
      if (host === group) return { group, isAnswering: answer === "answering", hasFailed: answer === undefined };
      const probe = await this.signOperation(buildProbe(service, host));
      const proveMove = () => this.proveMove(probe, undefined, limits);
      const response = await this.gateways.sendRequest(probe, { ...limits, proveMove }).catch(() => undefined);
      if (!response) break;
      this.gateways.recordHost(response.outcome);
      isAnswering = response.outcome.kind !== "moved";
      if (response.outcome.kind !== "moved" || !(await this.learnRoute(response.outcome, limits))) break;
      host = response.outcome.route.group;
    }
    if (host === group || !(isAnswering || visitedGroups.has(group))) return { group, isAnswering };
    const hash = await computeNameHash(service);
    this.routes.learnRoute(group, { group: host, firstHash: hash, lastHash: hash });
    return { group: host, isAnswering };
  }

  /** Returns whether the client can follow the route that `source` has certified. */
  private learnCertifiedRoute(source: number, { route, firstKey }: CertifiedRoute): boolean {
    if (route.group === source || !this.addedGroups.addGroup(route.group, source, firstKey)) return false;
    this.routes.learnRoute(source, route);
    return true;
  }

  /**
   * Returns the outcome `moved` for `request`, whose group may be retired. An update, which has `updateExpiryMs`, needs the proof
   * that it never ran. That comes from the host to which the routes of the retired group lead, which could forge replies anyway.
   */
  private async proveMove(
    request: PreparedRequest,
    updateExpiryMs: number | undefined,
    operationLimits: OperationLimits,
  ): Promise<CertifiedOutcome | undefined> {
    const [{ group }, service, limits] = [request, readService(request), this.createStepLimits(operationLimits)];
    const answer = service && (await this.gateways.fetchRoute(group, service, limits));
    if (typeof answer !== "object" || !this.learnCertifiedRoute(group, answer)) return undefined;
    const outcome = { kind: "moved", route: answer.route, group, height: 0, timeMs: 0 } as const;
    if (updateExpiryMs === undefined) return outcome;
    const host = (await this.runRoutedRead(buildProbe(service!, answer.route.group), limits)).outcome.group;
    const status = await this.inspector.inspectGroup(host, InspectionKind.DescribeRetirement, group, limits);
    const maxExpiryMs = readMaxRequestExpiryMs(status?.value);
    return host !== group && updateExpiryMs > maxExpiryMs ? { ...outcome, timeMs: maxExpiryMs } : undefined;
  }

  private computeExpiryMs(group: number): number {
    const { clusterKeys, requestLifetimeMs } = this.options;
    const lifetimeMs = Math.min(requestLifetimeMs ?? 30_000, clusterKeys.max_request_lifetime_ms / 2);
    return Math.floor(this.clock.readCorrectedTimeMs(group) + lifetimeMs);
  }

  /**
   * Returns whether the delegation has expired or lasts too long by the client's time. Replicas decline such a request
   * without a certified time, so only `refreshCorrection` can show that the clock is wrong.
   */
  private isDelegationUntimely(group: number): boolean {
    const expiryMs = this.options.delegation?.expiry_ms;
    if (expiryMs === undefined) return false;
    const isTooLong = expiryMs - this.computeExpiryMs(group) > MAX_DELEGATION_LIFETIME_MS;
    return isTooLong || expiryMs < this.clock.readCorrectedTimeMs(group);
  }

  private async signOperation({
    group,
    action,
    isSigned,
    idempotencyKey,
    isProbe,
  }: Operation): Promise<PreparedRequest> {
    const { clusterKeys, signer, delegation } = this.options;
    if (isSigned && !signer) throw new TypeError("the operation needs the client option signer");
    const timeMs = this.clock.readCorrectedTimeMs(group);
    if (isSigned && delegation && delegation.expiry_ms < timeMs) {
      throw new DelegationExpiredError(delegation.expiry_ms);
    }
    const authentication = isSigned && signer ? { signer, delegation, idempotencyKey } : undefined;
    const expiryMs = isProbe ? 0 : this.computeExpiryMs(group);
    const request = await prepareRequest(clusterKeys, group, authentication, action, expiryMs);
    this.ownRequests.add(request);
    return request;
  }

  /** Signs and sends `operation`, and does so once more if the first request has only shown that the clock was wrong. */
  private async runOperation(operation: Operation, options: OperationOptions): Promise<VerifiedResponse> {
    const [kind, sendRequest] = [operation.action[0], () => this.sendOperation(operation, options)];
    const response = await sendRequest();
    const skew = this.correctClock(response, kind === ActionKind.Lookup);
    if (!skew) return response;
    if (kind !== ActionKind.Update || response.outcome.kind === "expired") return sendRequest();
    // A gateway could keep the request and relay it when its expiry is near. Its key must last until then.
    const keyExpiryMs = skew.groupTimeMs + (this.options.clusterKeys.idempotency_retention_ms ?? 0);
    if (operation.idempotencyKey === undefined || response.request.expiryMs > keyExpiryMs) throw skew;
    const retry = await sendRequest().catch((error: unknown) => {
      throw error instanceof UnknownOutcomeError ? error : skew;
    });
    if (leavesKeyFree(retry.outcome)) throw skew;
    return retry;
  }

  /** Signs and sends `operation`. It follows the service only on the proof that the previous request never runs. */
  private async sendOperation(
    operation: Operation,
    { onPrepared, ...limits }: OperationOptions,
  ): Promise<VerifiedResponse> {
    const [kind, signRequest] = [operation.action[0], () => this.signOperation(operation)];
    const [prepareRead, isStreamed] = [
      kind === ActionKind.Update ? undefined : signRequest,
      SUBSCRIPTION_KINDS.includes(kind!),
    ];
    const hopDeadlineMs = limits.deadlineMs - this.timeoutMs / LAST_HOP_DIVISOR;
    for (let hopCount = 0; ; hopCount++) {
      const routeError = kind === ActionKind.Update ? await this.routeUpdate(operation, limits) : undefined;
      if (operation.isSigned && !routeError) await this.refreshCorrection(operation.group, limits);
      const request = await signRequest();
      await onPrepared?.(request);
      // The request is never sent, but the caller may submit it.
      if (routeError) throw new UnknownOutcomeError(request, routeError);
      const update = kind === ActionKind.Update ? request : operation.update;
      const proveMove = () => this.proveMove(update ?? request, update?.expiryMs, limits);
      const response = await this.gateways.sendRequest(request, { ...limits, prepareRead, isStreamed, proveMove });
      if (kind === ActionKind.Lookup) return response;
      this.gateways.recordHost(response.outcome);
      if (response.outcome.kind !== "moved") return response;
      if (!(await this.learnRoute(response.outcome, limits))) return response;
      operation.group = response.outcome.route.group;
      const delayMs = computeHopDelayMs(hopCount);
      if (performance.now() + delayMs >= hopDeadlineMs) return response;
      await waitForDelay(delayMs, limits.signal);
      if (limits.signal?.aborted) return response;
    }
  }

  /** Returns whether `outcome` has a route that the client can follow. */
  private async learnRoute(outcome: CertifiedOutcome, limits: OperationLimits): Promise<boolean> {
    if (outcome.kind !== "moved" || !(await this.addedGroups.learnGroup(outcome.route.group, outcome.group, limits)))
      return false;
    this.routes.learnRoute(outcome.group, outcome.route);
    return true;
  }

  private async learnRequestGroup(request: PreparedRequest, limits: OperationLimits): Promise<void> {
    if (this.ownRequests.has(request)) return;
    try {
      const service = this.addedGroups.isAdded(request.group) ? readService(request) : undefined;
      // If the group of the slot does not answer, its certified routes have the key, or lead to a group that knows it.
      const host =
        service === undefined
          ? undefined
          : (await this.checkRoute(service, await routeService(this.options.clusterKeys, service), limits)).group;
      if (host === request.group || (await this.addedGroups.learnStoredGroup(request.group, host, limits))) return;
    } catch (error) {
      throw new UnknownOutcomeError(request, error as Error);
    }
    throw new UnknownOutcomeError(request, new Error(`the key of group ${request.group} is not certified`));
  }

  /** Certifies the time of `group` with an expired lookup, if the correction may be wrong. After an error, the correction stays. */
  private async refreshCorrection(group: number, limits: OperationLimits): Promise<void> {
    const { clusterKeys, signer } = this.options;
    if (!signer || !(this.clock.isCorrectionStale(group) || this.isDelegationUntimely(group))) return;
    const action = joinBytes([[ActionKind.Lookup], new Uint8Array(MIN_REFERENCE_BYTES)]);
    const request = await prepareRequest(clusterKeys, group, { signer }, action, 0);
    const response = await this.gateways.sendRequest(request, limits).catch(() => undefined);
    if (response) this.clock.setCorrection(group, response.outcome.timeMs);
  }

  /** Corrects the clock and returns the error, if `outcome` shows that `request` was signed with a wrong clock. */
  private correctClock({ request, outcome }: VerifiedResponse, isLookup = false): ClockSkewError | undefined {
    const reason = outcome.kind === "unknown" ? outcome.reason : outcome.kind;
    const isPast = (isLookup ? ["LookupExpired"] : ["expired", "RetryExpired", "RetentionPassed"]).includes(reason);
    // Another operation may have corrected the clock since this request was signed.
    const isBehind = isPast && Math.min(this.clock.readCorrectedTimeMs(request.group), Date.now()) <= request.expiryMs;
    if (!isBehind && reason !== "ExpiryTooLate") return undefined;
    this.clock.setCorrection(request.group, outcome.timeMs);
    return new ClockSkewError(request, outcome.timeMs, Date.now());
  }
}
