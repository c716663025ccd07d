/** The operations of the clients. Each is sent until its outcome is known, and recorded with all its answers. */

import { setTimeout as delay } from "node:timers/promises";

import {
  type Call,
  type CertifiedOutcome,
  Client,
  type ClientOptions,
  type Delegation,
  DelegationExpiredError,
  type DelegationTerms,
  EpochError,
  ExpiredError,
  type PreparedRequest,
  RejectedError,
  SigningKey,
  UnknownOutcomeError,
  VerificationError,
  codec,
  decodeCbor,
  encodeHex,
  isRefusal,
  signDelegation,
} from "ssc-client";

import { AccountCalls, OutcomeCodec, PositionCodec } from "./bindings/audit-service.js";
import type { Context } from "./context.js";
import type { Deployment } from "./deployment.js";
import { type UpdatePlan, buildProbe, isTimedPlan } from "./plans.js";
import {
  type Answer,
  type DELEGATION_MISUSES,
  ID_STRIDE,
  type Intent,
  type Operation,
  type RoundRecord,
  type Subscription,
  createRecord,
  type Service,
} from "./record.js";

type DelegationMisuse = (typeof DELEGATION_MISUSES)[number];

const DAY_MS = 86_400_000;
const ReplyCodec = codec.defineResult(PositionCodec, codec.unit);

type Identity = Pick<ClientOptions, "signer" | "delegation">;

export class Operations {
  record: RoundRecord;
  /** Whether a new client must learn the group of a service before it signs an update. */
  hasMovedServices = false;
  /** They start at different gateways, so a read or a duplicate takes another path than the update before it. */
  private readonly clients: Client[];
  private lastId = 0;

  private constructor(
    private readonly context: Context,
    readonly deployment: Deployment,
    private readonly gateways: string[],
    private readonly account: SigningKey,
    private readonly device: { signer: SigningKey; delegation: Delegation },
    private readonly refusedDevice: Identity,
  ) {
    this.record = createRecord(deployment.services);
    const onAttemptError = (error: Error) => {
      if (error instanceof VerificationError && !(error instanceof EpochError)) {
        this.record.verificationErrors.push(error.message);
      }
    };
    this.clients = [
      this.createClient({ signer: account, onAttemptError }),
      this.createClient({ ...device, gateways: gateways.toReversed(), onAttemptError }),
    ];
  }

  static async createOperations(context: Context, deployment: Deployment, gateways: string[]): Promise<Operations> {
    const account = await SigningKey.generateKey();
    const createDevice = async (signer: SigningKey) => {
      const terms = { device: signer.publicKey, scope: deployment.controller, expiryMs: Date.now() + 30 * DAY_MS };
      return { signer, delegation: await signDelegation(deployment.clusterKeys, account, terms) };
    };
    const device = await createDevice(await SigningKey.generateKey());
    // The hook of the service refuses this key.
    const refusedDevice = await createDevice(await SigningKey.fromSeed(new Uint8Array(32)));
    return new Operations(context, deployment, gateways, account, device, refusedDevice);
  }

  /** Returns the answer to the first request. */
  async runUpdate(service: number, plan: UpdatePlan): Promise<Answer> {
    const { behavior, lifetimeMs, duplicateDelayMs, retryDelayMs } = plan;
    const isKeyed = retryDelayMs !== undefined;
    const identities: Identity[] = [{ signer: this.account }, this.device];
    if (plan.isFromDevice) identities.reverse();
    const callers = identities.slice(0, isKeyed ? 2 : 1).map(describeCaller);
    const intent = { behavior, transferCount: plan.transfers.length, callers, isKeyed, isTimed: isTimedPlan(plan) };
    const operation = this.startOperation(service, { kind: "Update", ...intent });
    const [call, key] = [this.buildUpdate(operation, plan), isKeyed ? `key-${operation.id}` : undefined];
    const request = await this.signUpdate({ ...identities[0], requestLifetimeMs: lifetimeMs }, call, key);
    const submitRetry = async () =>
      this.submitRequest(operation, await this.signUpdate(identities[1]!, call, key), "Retry");
    const [answer] = await Promise.all([
      this.submitRequest(operation, request, "Original"),
      duplicateDelayMs !== undefined &&
        delay(duplicateDelayMs).then(() => this.submitRequest(operation, request, "Duplicate")),
      isKeyed && delay(retryDelayMs).then(submitRetry),
    ]);
    if (plan.isLookedUp) {
      recordAnswer(operation, convertOutcome(operation, await this.clients[0]!.lookup(request)), "Lookup");
    }
    if (isKeyed && plan.paddingBytes % 4 === 0 && answer.outcome !== "Expired") {
      const submitOtherArgument = async (intent: Intent, identity: Identity, key?: string) => {
        const other = this.startOperation(service, intent);
        const request = await this.signUpdate(identity, this.buildUpdate(other, plan), key);
        await this.submitRequest(other, request, "Original");
      };
      await Promise.all([
        submitOtherArgument({ kind: "KeyReuse" }, this.device, key),
        submitOtherArgument({ kind: "RefusedDevice", variant: "UsedKey" }, this.refusedDevice, key),
        submitOtherArgument({ kind: "RefusedDevice", variant: "NewKey" }, this.refusedDevice, "unused"),
      ]);
    }
    return answer;
  }

  async runRead(service: number, isAnonymous: boolean): Promise<void> {
    const operation = this.startOperation(service, { kind: "Read", variant: isAnonymous ? "Anonymous" : "Signed" });
    try {
      const position = await this.getClient(operation).query(this.getCalls(service).getPosition(), { isAnonymous });
      recordAnswer(operation, { outcome: "Replied", position }, "Original");
    } catch (error) {
      if (!(error instanceof ExpiredError)) throw error;
      recordAnswer(operation, { outcome: "Expired" }, "Original");
    }
  }

  /** Returns the group that hosts `service`. */
  async findGroup(service: number): Promise<number> {
    for (;;) {
      const request = await this.clients[0]!.prepareUpdate(this.getCalls(service).trimLog(0));
      const { kind, group } = await this.clients[0]!.submit(request);
      if (kind === "replied") return group;
    }
  }

  /** Upgrades `service` through its controller, with a request that is submitted twice. */
  async runControllerUpgrade(service: number, version: number): Promise<void> {
    const { controller, services, modules } = this.deployment;
    const operation = this.startOperation(service, { kind: "Upgrade", variant: "Controller", version });
    const call = new AccountCalls(controller).upgradeAccount(
      services[service]!.name,
      modules[version]!.digest,
      operation.id,
    );
    const request = await this.signUpdate({ signer: this.account }, call);
    await this.submitRequest(operation, request, "Original");
    await this.submitRequest(operation, request, "Duplicate");
  }

  async runCommandUpgrade(service: number, version: number): Promise<void> {
    const { services, modules, requestArguments } = this.deployment;
    const operation = this.startOperation(service, { kind: "Upgrade", variant: "Command", version });
    const command = [
      "deploy",
      services[service]!.name,
      modules[version]!.path,
      `[${operation.id}]`,
      ...requestArguments,
    ];
    const runDeployment = (options: string[]) =>
      this.context.runCommand<{ outcome: string; message?: string }>([...command, ...options], [0, 4]);
    const result = await runDeployment([]);
    const isRepeated = result.output.message?.includes("already runs the module");
    const { code, output } = isRepeated ? await runDeployment(["--force"]) : result;
    const outcome = code === 0 ? "Replied" : output.outcome === "expired" ? "Expired" : "Rejected";
    recordAnswer(operation, { outcome }, "Original");
  }

  /** Signs `operation` under a delegation that does not permit it. */
  private async signDelegationMisuse(
    operation: Operation,
    variant: DelegationMisuse,
  ): Promise<[PreparedRequest, number]> {
    const { signer } = this.device;
    const changes: Record<DelegationMisuse, Partial<DelegationTerms>> = {
      // The name starts with the scope, but not with all its segments.
      OutOfScope: { scope: this.deployment.controller.slice(0, -1) },
      ReadOnly: { isReadOnly: true },
      Forged: { isReadOnly: true },
      TooLong: { expiryMs: Date.now() + 91 * DAY_MS },
      Expired: { expiryMs: Date.now() + 1000 },
    };
    const terms = { device: signer.publicKey, scope: this.deployment.controller, expiryMs: Date.now() + DAY_MS };
    const signed = await signDelegation(this.deployment.clusterKeys, this.account, { ...terms, ...changes[variant] });
    const delegation = variant === "Forged" ? { ...signed, is_read_only: false } : signed;
    try {
      const request = await this.signUpdate({ signer, delegation }, this.buildUpdate(operation, buildProbe([])));
      return [request, delegation.expiry_ms];
    } catch (error) {
      // On a busy machine, the short delegation can expire before the client signs. Nothing has been sent then.
      if (variant !== "Expired" || !(error instanceof DelegationExpiredError)) throw error;
      return this.signDelegationMisuse(operation, variant);
    }
  }

  /** Sends an update that the delegation of its signer does not permit. */
  async runDelegationMisuse(service: number, variant: DelegationMisuse): Promise<void> {
    const operation = this.startOperation(service, { kind: "DelegationMisuse", variant });
    const [request, expiryMs] = await this.signDelegationMisuse(operation, variant);
    // The clock of the group decides when a delegation ends.
    while (variant === "Expired" && (await this.readBlockTimeMs(service)) <= expiryMs) await delay(500);
    await this.submitRequest(operation, request, "Original").catch((error: unknown) => {
      if (!(error instanceof UnknownOutcomeError && isRefusal(error.cause))) throw error;
      recordAnswer(operation, { outcome: "Denied" }, "Original");
    });
  }

  /** Records the events of `service` in this round until `signal` is aborted. It resumes after each 2,000 events. */
  async runSubscription(service: number, signal: AbortSignal): Promise<void> {
    const startIndex = this.record.services[service]!.initial.position.length;
    const subscription: Subscription = { service, startIndex, events: [] };
    this.record.subscriptions.push(subscription);
    let serviceId: number | undefined;
    while (!signal.aborted) {
      try {
        // In a restored cluster, an index without the service ID is a gap.
        serviceId ??= await this.fetchServiceId(service, signal);
        const [index, isAnonymous] = [startIndex + subscription.events.length, service % 2 === 0];
        const options = { startIndex: index, serviceId, isAnonymous, signal };
        await receiveEvents(await this.subscribeToService(service, options), subscription, 2000);
      } catch (error) {
        if (!signal.aborted) throw error;
      }
    }
  }

  /** Subscribes with a new ticket, revokes it after `delayMs`, and returns when the subscriber is rejected. */
  async runRevocation(service: number, delayMs: number): Promise<void> {
    const events = await this.subscribeToService(service, { argument: [this.allocateId()] });
    const subscription: Subscription = { service, startIndex: events.nextIndex, events: [] };
    let isRejected = false;
    void receiveEvents(events, subscription, Infinity).catch((error: unknown) => {
      if (error instanceof RejectedError) isRejected = true;
      else this.context.reportFailure(error);
    });
    await delay(delayMs);
    while (subscription.revocationId === undefined) {
      const operation = this.startOperation(service, { kind: "Revocation" });
      const request = await this.signUpdate(
        { signer: this.account },
        this.getCalls(service).revokeTicket(operation.id),
      );
      const answer = await this.submitRequest(operation, request, "Original");
      if (answer.outcome !== "Expired") subscription.revocationId = operation.id;
    }
    this.record.subscriptions.push(subscription);
    await this.context.waitUntil(`the revoked subscriber of service ${service} is rejected`, () => isRejected);
  }

  /** Appends the unread entries of the log of `service` to the record, and returns whether there were any. */
  async readLog(service: number): Promise<boolean> {
    return readServiceLog(this.clients[0]!, this.record.services[service]!);
  }

  /** Removes the checked entries from the services, and starts the record of the next round. */
  async startNextRecord(): Promise<void> {
    const trimLog = async (service: number, endIndex: number) => {
      while (await retryExpired(() => this.clients[0]!.update(this.getCalls(service).trimLog(endIndex))));
    };
    await Promise.all(this.record.services.map(({ final }, service) => trimLog(service, final.position.length)));
    // The last fault of a round may have moved services for good.
    const { services } = this.deployment;
    this.record = createRecord(this.record.services.map((it, index) => ({ ...it, group: services[index]!.group })));
  }

  private async readBlockTimeMs(service: number): Promise<number> {
    const request = await this.signUpdate({ signer: this.account }, this.getCalls(service).trimLog(0));
    return (await this.clients[0]!.submit(request)).timeMs;
  }

  private async fetchServiceId(service: number, signal: AbortSignal): Promise<number> {
    const controller = new AbortController();
    const events = await this.subscribeToService(service, { signal: AbortSignal.any([signal, controller.signal]) });
    controller.abort();
    return events.serviceId;
  }

  private subscribeToService(service: number, options: Parameters<Client["subscribe"]>[2]) {
    const { name } = this.deployment.services[service]!;
    // The checker finds a gap in the indices, together with its cause.
    const onGap = () => undefined;
    return retryExpired(() => this.clients[service % 2]!.subscribe(name, codec.u32, { ...options, onGap }));
  }

  private async submitRequest(operation: Operation, request: PreparedRequest, source: Answer["source"]) {
    const outcome = await this.getClient(operation, source === "Original" ? 0 : 1).submit(request);
    return recordAnswer(operation, convertOutcome(operation, outcome), source);
  }

  private buildUpdate({ id, service }: Operation, { transfers, behavior, timerDelayMs, paddingBytes }: UpdatePlan) {
    const padding = new Uint8Array(paddingBytes).fill(id / ID_STRIDE);
    return this.getCalls(service).runPlan({ id, transfers, behavior, timer_delay_ms: timerDelayMs }, padding);
  }

  private async signUpdate(options: Partial<ClientOptions>, call: Call<"update", unknown>, idempotencyKey?: string) {
    const client = this.createClient(options);
    if (this.hasMovedServices) {
      // The client learns the route even if the query then expires.
      await client.query(new AccountCalls(call.service).getPosition(), { isAnonymous: true }).catch(() => undefined);
    }
    return client.prepareUpdate(call, idempotencyKey);
  }

  private createClient(options: Partial<ClientOptions>): Client {
    const { timeoutMs } = this.context.options;
    return new Client({ clusterKeys: this.deployment.clusterKeys, gateways: this.gateways, timeoutMs, ...options });
  }

  private getClient({ id }: Operation, offset = 0): Client {
    return this.clients[(id / ID_STRIDE + offset) % 2]!;
  }

  private getCalls(service: number): AccountCalls {
    return new AccountCalls(this.deployment.services[service]!.name);
  }

  private allocateId(): number {
    return (this.lastId += ID_STRIDE);
  }

  private startOperation(service: number, intent: Intent): Operation {
    const operation = { ...intent, id: this.allocateId(), service, startMs: performance.now(), answers: [] };
    this.record.operations.push(operation);
    return operation;
  }
}

type Observation = Omit<Answer, "timeMs" | "source">;

function recordAnswer(operation: Operation, observation: Observation, source: Answer["source"]): Answer {
  const answer = { ...observation, source, timeMs: performance.now() };
  operation.answers.push(answer);
  return answer;
}

function convertOutcome(operation: Operation, certified: CertifiedOutcome): Observation {
  const { height } = certified;
  switch (certified.kind) {
    case "replied": {
      const item = decodeCbor(certified.value);
      if (operation.kind === "Upgrade") return { height, outcome: OutcomeCodec.decode(item) };
      const reply = ReplyCodec.decode(item);
      return "Ok" in reply ? { height, outcome: "Replied", position: reply.Ok } : { height, outcome: "ReturnedError" };
    }
    case "rejected":
      return { height, outcome: "Rejected", reason: certified.reason };
    case "failed":
      return { height, outcome: certified.hasCommitted ? "FailedAfterCommit" : "Failed" };
    // Both prove that the request never runs.
    case "moved":
    case "expired":
      return { height, outcome: "Expired" };
    case "pending":
      return { height, outcome: "Unknown", reason: "Pending" };
    case "unknown":
      if (certified.reason === "OutcomeWithheld") return { height, outcome: "Withheld" };
      return { height, outcome: certified.reason === "RetryExpired" ? "Expired" : "Unknown", reason: certified.reason };
  }
}

/** Returns what the service logs as the caller. */
function describeCaller({ signer, delegation }: Identity): string {
  return (delegation?.account.slice(0, 8) ?? "") + encodeHex(signer!.publicKey).slice(0, 8);
}

async function receiveEvents(
  events: AsyncIterable<{ index: number; value: number }>,
  subscription: Subscription,
  maxCount: number,
): Promise<void> {
  for await (const { index, value } of events) {
    subscription.events.push({ index, digest: value, timeMs: performance.now() });
    if (--maxCount === 0) return;
  }
}

/** A request expires if its group is down for longer than its lifetime. */
async function retryExpired<T>(sendRequest: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      return await sendRequest();
    } catch (error) {
      if (!(error instanceof ExpiredError)) throw error;
    }
  }
}

/** Appends the new entries to the log of `service`, and returns whether there were any. */
export async function readServiceLog(client: Client, service: Service): Promise<boolean> {
  for (const oldLength = service.log.length; ;) {
    const call = new AccountCalls(service.name).getPage(service.initial.position.length + service.log.length);
    const { entries, ...final } = await retryExpired(() => client.query(call, { isAnonymous: true }));
    service.log.push(...entries);
    service.final = final;
    if (entries.length === 0) return service.log.length > oldLength;
  }
}
