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
  /**
   * Oldest first. Each applies only to the names that lead to its `source`, so a group with more than f Byzantine members
   * cannot attract the requests for other groups.
   */
  private routes: (Route & { source: number })[] = [];

  constructor(private readonly keys: ClusterKeys) {}

  async routeService(service: string): Promise<number> {
    const hash = await computeNameHash(service);
    let group = routeHash(this.keys, hash);
    for (const route of this.routes) {
      if (route.source === group && route.firstHash <= hash && hash <= route.lastHash) group = route.group;
    }
    return group;
  }

  learnRoute(source: number, route: Route): void {
    const uncovered = this.routes.filter(
      (other) => other.source !== source || other.firstHash < route.firstHash || other.lastHash > route.lastHash,
    );
    this.routes = [...uncovered, { ...route, source }].slice(-MAX_ROUTE_COUNT);
  }
}
