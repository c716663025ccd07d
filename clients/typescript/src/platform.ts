/** The web APIs that the client needs, and the modules of Node that make it faster. */

/**
 * Returns the built-in module `name`, or `undefined` in a browser and before Node 20.16. Unlike an import, this needs no
 * configuration of a bundler or a test runner.
 */
export function findNodeModule<Module>(name: string): Module | undefined {
  const { process } = globalThis as { process?: { getBuiltinModule?(name: string): unknown } };
  return process?.getBuiltinModule?.(name) as Module | undefined;
}

/** Throws an error that names the missing ones. */
export function checkPlatform(): void {
  const { TextEncoder, TextDecoder, fetch, crypto } = globalThis as Partial<typeof globalThis>;
  const apis = Object.entries({ TextEncoder, TextDecoder, fetch, "crypto.subtle": crypto?.subtle });
  const missingNames = apis.filter(([, api]) => !api).map(([name]) => name);
  if (missingNames.length === 0) return;
  throw new Error(
    `this environment lacks ${missingNames.join(", ")}; a page has WebCrypto only with HTTPS or on localhost, ` +
      "and a test in jsdom needs these globals of Node",
  );
}
