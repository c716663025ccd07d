/** The groups of moved services, as a client has learned them from certified outcomes. */

import type { ClusterKeys } from "./keys.js";
import type { Route } from "./outcome.js";
import { computeNameHash, routeHash } from "./request.js";

const MAX_ROUTE_COUNT = 1024;
/** An outdated route costs a few hops. More occur only while a service is between two groups, which name each other. */
const IMMEDIATE_HOP_COUNT = 3;
const INITIAL_DELAY_MS = 5;
const MAX_DELAY_MS = 500;

/** Returns the delay before an operation follows a route, after it has followed `hopCount` others. */
export function computeHopDelayMs(hopCount: number): number {
  if (hopCount < IMMEDIATE_HOP_COUNT) return 0;
  return Math.min(INITIAL_DELAY_MS * 2 ** (hopCount - IMMEDIATE_HOP_COUNT), MAX_DELAY_MS);
}

export class Routes {
  /** The newest is last. */
  private routes: Route[] = [];

  constructor(private readonly keys: ClusterKeys) {}

  async routeService(service: string): Promise<number> {
    const hash = await computeNameHash(service);
    const route = this.routes.findLast(({ firstHash, lastHash }) => firstHash <= hash && hash <= lastHash);
    return route?.group ?? routeHash(this.keys, hash);
  }

  learnRoute(route: Route): void {
    const isUncovered = (other: Route) => other.firstHash < route.firstHash || other.lastHash > route.lastHash;
    this.routes = [...this.routes.filter(isUncovered), route].slice(-MAX_ROUTE_COUNT);
  }
}
