/** SHA-256 outside Node. The `imports` of package.json select the implementation. */

export async function computeSha256(input: Uint8Array<ArrayBuffer>): Promise<Uint8Array> {
  return new Uint8Array(await crypto.subtle.digest("SHA-256", input));
}
