/** A TCP proxy whose connections a test can reset or silence. */

import { once } from "node:events";
import { type AddressInfo, type Socket, connect, createServer } from "node:net";
import type { TestContext } from "node:test";

export async function startTcpProxy(context: TestContext, target: string) {
  const { hostname, port } = new URL(target);
  const upstreams = new Map<Socket, Socket>();
  let [resumption, resumeRelay] = [Promise.resolve(), () => {}];
  const server = createServer((client) => {
    const upstream = connect(Number(port), hostname).on("error", () => upstream.destroy());
    upstreams.set(client, upstream);
    client.on("error", () => client.destroy()).on("close", () => upstreams.delete(client) && upstream.destroy());
    client.pipe(upstream);
    void resumption.then(() => upstream.pipe(client));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => {
    server.close();
    upstreams.forEach((_, client) => client.destroy());
  });
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    /** Returns the number of connections. */
    resetConnections: () => [...upstreams.keys()].map((client) => client.resetAndDestroy()).length,
    /** Open connections never get another byte, a FIN or a reset. New ones get their responses after `resumeRelay`. */
    silenceConnections: () => {
      upstreams.forEach((upstream) => upstream.unpipe());
      resumption = new Promise((resolve) => (resumeRelay = resolve));
    },
    resumeRelay: () => resumeRelay(),
  };
}
