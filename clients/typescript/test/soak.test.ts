/** The trend check of the audit's soak, on planted series. */

import assert from "node:assert/strict";
import { test } from "node:test";

import { computeTrend } from "../audit/soak.js";

const buildSeries = (getSample: (index: number) => number) =>
  Array.from({ length: 360 }, (_, index) => getSample(index));

test("steady growth of any quantity is not flat", () => {
  for (const quantity of ["resident MiB", "heap MiB", "disk MiB", "file descriptors", "p99 ms"] as const) {
    assert.equal(
      computeTrend(
        quantity,
        buildSeries((index) => 2 * index),
      ).isFlat,
      false,
      quantity,
    );
  }
});

test("a warm-up and spikes are flat, and missing samples are not", () => {
  const samples = buildSeries((index) => (index % 10 === 0 ? 900 : Math.min(index, 100)));
  assert.equal(computeTrend("resident MiB", samples).isFlat, true);
  assert.equal(computeTrend("p99 ms", [1]).isFlat, false);
});
