/** Seeded random choices. */

import { createHash } from "node:crypto";

export class Random {
  private drawCount = 0;

  constructor(private readonly seed: string) {}

  /** Returns an integer from 0 to `bound - 1`. */
  drawInteger(bound: number): number {
    return createHash("sha256").update(`${this.seed} ${this.drawCount++}`).digest().readUInt32LE() % bound;
  }

  drawOneIn(count: number): boolean {
    return this.drawInteger(count) === 0;
  }

  drawElement<T>(elements: readonly T[]): T {
    return elements[this.drawInteger(elements.length)]!;
  }

  shuffleElements<T>(elements: readonly T[]): T[] {
    const remaining = [...elements];
    return elements.flatMap(() => remaining.splice(this.drawInteger(remaining.length), 1));
  }
}
