/** `#[http]` methods in headless Chromium. */

import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { join } from "node:path";
import { after, test } from "node:test";

import { chromium } from "playwright-core";

import { Cluster, ROOT } from "./harness.js";

const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM!,
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"],
});
after(() => browser.close());
const cluster = await Cluster.startCluster("dev", "--groups=1", "--replicas=1");
after(() => cluster.stopCluster());
const { gateway } = cluster.ready;

test("a browser loads an avatar by its URL", async () => {
  await cluster.runCommand("deploy", "dev/avatars", join(ROOT, "examples/beryl/modules/avatars.wasm"));
  const page = await browser.newPage({ viewport: { width: 48, height: 48 } });
  const image = await page.screenshot();
  const { publicKey, privateKey } = generateKeyPairSync("ed25519");
  const user = Buffer.from(publicKey.export({ format: "jwk" }).x!, "base64url").toString("hex");
  const signature = sign(null, Buffer.concat([Buffer.from("dev/avatars\n0\nimage/png\n"), image]), privateKey);
  const url = `${gateway}/v1/http/dev:avatars/${user}`;
  const headers = { "Content-Type": "image/png", "X-Signature": signature.toString("hex") };
  assert.equal((await fetch(url, { method: "PUT", headers, body: new Uint8Array(image) })).status, 204);
  await page.goto(`${gateway}/v1/health`);
  await page.setContent(`<img src="${url}">`);
  assert.equal(await page.locator("img").evaluate((element: HTMLImageElement) => element.naturalWidth), 48);
});

test("a page gets neither the origin of the gateway nor that of another service", async () => {
  const page = await browser.newPage();
  const visitPage = async (base: string) => {
    await page.goto(`${base}/header?content-type=text/html`);
    return page.evaluate(() => {
      try {
        localStorage.setItem(origin, "");
        return Object.keys(localStorage);
      } catch {
        return origin;
      }
    });
  };
  for (const name of ["a", "b"]) {
    await cluster.runCommand("deploy", `dev/${name}`, join(ROOT, "examples/modules/http-service.wasm"));
    const ownOrigin = `http://dev--${name}.localhost:${new URL(gateway).port}`;
    assert.deepEqual(await visitPage(ownOrigin), [ownOrigin]);
    assert.equal(await visitPage(`${gateway}/v1/http/dev:${name}`), "null");
  }
});
