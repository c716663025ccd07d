import { sleepMs } from "./harness.mjs";
import net from "node:net";

const SEGMENT_BYTES = 4096;

/** Returns a function that forwards `port` to `targetPort`. All its connections share `bytesPerSecond` per direction in turns. */
export function createSharedLink(bytesPerSecond) {
  const idleTimesMs = [0, 0];
  const forwardSegments = async (source, destination, direction) => {
    for await (const chunk of source) {
      for (let offset = 0; offset < chunk.length && !destination.destroyed; offset += SEGMENT_BYTES) {
        const segment = chunk.subarray(offset, offset + SEGMENT_BYTES);
        idleTimesMs[direction] =
          Math.max(idleTimesMs[direction], performance.now() - 5) + (1000 * segment.length) / bytesPerSecond;
        if (idleTimesMs[direction] > performance.now()) await sleepMs(idleTimesMs[direction] - performance.now());
        destination.write(segment);
      }
    }
    destination.end();
  };
  return (port, targetPort) =>
    net
      .createServer({ noDelay: true }, (clientSocket) => {
        const serverSocket = net.connect({ port: targetPort, host: "127.0.0.1", noDelay: true });
        const closeSockets = () => [clientSocket, serverSocket].forEach((socket) => socket.destroy());
        for (const socket of [clientSocket, serverSocket]) socket.on("error", closeSockets);
        forwardSegments(clientSocket, serverSocket, 0).catch(closeSockets);
        forwardSegments(serverSocket, clientSocket, 1).catch(closeSockets);
      })
      .listen(port, "127.0.0.1");
}

/** Returns a cluster file whose addresses lead to the replicas over one shared link. */
export function writeLinkedClusterFile(cluster, allocatePort, bytesPerSecond) {
  const forwardPort = createSharedLink(bytesPerSecond);
  const replaceAddress = (_address, targetPort) => {
    const port = allocatePort();
    forwardPort(port, Number(targetPort));
    return `127.0.0.1:${port}`;
  };
  return cluster.copyClusterFile("linked", (text) => text.replace(/127\.0\.0\.1:(\d+)/g, replaceAddress));
}
