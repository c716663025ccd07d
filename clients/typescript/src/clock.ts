/**
 * The corrections of the local clock, which are certified block times. An uncertified time could make the client sign a
 * request for next year. Each group has its own correction, because the wrong clocks can be those of one group.
 */

/** The age at which a correction must be certified again, because the wrong clock may have been set since. */
const MAX_CORRECTION_AGE_MS = 10_000;
/** A smaller difference to the block time is latency and needs no correction. */
const MIN_CORRECTION_MS = 1000;

interface Correction {
  offsetMs: number;
  localTimeMs: number;
}

export class ClientClock {
  private readonly corrections = new Map<number | undefined, Correction>();
  /** The offset of the groups that have certified none. */
  private newestOffsetMs = 0;

  /** Returns the local time with the correction of `group`, or else with the newest one. */
  readCorrectedTimeMs(group?: number): number {
    return Date.now() + this.getCorrection(group).offsetMs;
  }

  isCorrectionStale(group: number): boolean {
    const { offsetMs, localTimeMs } = this.getCorrection(group);
    return offsetMs !== 0 && Math.abs(Date.now() - localTimeMs) > MAX_CORRECTION_AGE_MS;
  }

  setCorrection(group: number, certifiedTimeMs: number): void {
    const localTimeMs = Date.now();
    const offsetMs = certifiedTimeMs - localTimeMs;
    this.newestOffsetMs = Math.abs(offsetMs) < MIN_CORRECTION_MS ? 0 : offsetMs;
    this.corrections.set(group, { offsetMs: this.newestOffsetMs, localTimeMs });
  }

  private getCorrection(group: number | undefined): Correction {
    return this.corrections.get(group) ?? { offsetMs: this.newestOffsetMs, localTimeMs: 0 };
  }
}
