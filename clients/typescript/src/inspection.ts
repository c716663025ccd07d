/** Certified reads of what one group knows about another. */

import { encodeUint, joinBytes } from "./bytes.js";
import { decodeCbor } from "./cbor.js";
import type { ClientClock } from "./clock.js";
import type { Gateways, OperationLimits } from "./gateways.js";
import { type ClusterKeys, SigningKey } from "./keys.js";
import { ActionKind, prepareRequest } from "./request.js";

/** The variant indices of `Inspection`. */
export const InspectionKind = { GetFirstGroupKey: 7, DescribeRetirement: 15 } as const;

export class Inspector {
  constructor(
    private readonly keys: ClusterKeys,
    private readonly gateways: Gateways,
    private readonly clock: ClientClock,
  ) {}

  /** Returns the reply of `certifier` about `group`, or `undefined` if it has none within `limits`. */
  async inspectGroup(certifier: number, kind: number, group: number, limits: OperationLimits) {
    // Any key may ask, and the client may have none.
    const signer = await SigningKey.generateKey();
    const action = joinBytes([[ActionKind.Inspect, kind], encodeUint(group)]);
    const prepareRead = () => {
      const expiryMs = Math.floor(this.clock.readCorrectedTimeMs(certifier) + this.keys.max_request_lifetime_ms / 2);
      return prepareRequest(this.keys, certifier, { signer }, action, expiryMs);
    };
    for (let attemptCount = 0; attemptCount < 2; attemptCount++) {
      const request = await prepareRead();
      const response = await this.gateways.sendRequest(request, { ...limits, prepareRead }).catch(() => undefined);
      if (!response) break;
      const { outcome } = response;
      if (outcome.kind === "replied") return { ...outcome, value: decodeCbor(outcome.value) };
      this.clock.setCorrection(certifier, outcome.timeMs);
    }
    return undefined;
  }
}
