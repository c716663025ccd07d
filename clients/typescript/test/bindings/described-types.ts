// Written by `ssc generate typescript`. Do not edit.

import * as ssc from "ssc-client";

export type Account = [ssc.CborValue, ssc.CborValue, ssc.CborValue, Failure, ssc.CborValue | null];
export const AccountCodec: ssc.Codec<Account> = ssc.codec.defer<Account>(() => ssc.codec.defineTuple(ssc.codec.any, ssc.codec.any, ssc.codec.any, FailureCodec, ssc.codec.defineOption(ssc.codec.any)));

export type Device = { own: [ssc.CborValue, Array<ssc.CborValue>, ssc.CborValue | null, ssc.CborValue, ssc.CborValue], builtin: [Uint8Array, Uint8Array, string, Array<number>] };
export const DeviceCodec: ssc.Codec<Device> = ssc.codec.defer<Device>(() => ssc.codec.defineStruct({ own: ssc.codec.defineTuple(ssc.codec.any, ssc.codec.defineArray(ssc.codec.any), ssc.codec.defineOption(ssc.codec.any), ssc.codec.any, ssc.codec.any), builtin: ssc.codec.defineTuple(ssc.codec.publicKey, ssc.codec.bytes, ssc.codec.text, ssc.codec.defineArray(ssc.codec.u8)) }));

export type Failure = { reason: FailureReason, has_committed: boolean, message: string };
export const FailureCodec: ssc.Codec<Failure> = ssc.codec.defer<Failure>(() => ssc.codec.defineStruct({ reason: FailureReasonCodec, has_committed: ssc.codec.bool, message: ssc.codec.text }));

export type FailureReason = "Trapped" | "OutOfFuel" | "LimitExceeded" | "StorageFull" | "Aborted" | { Other: number };
export const FailureReasonCodec: ssc.Codec<FailureReason> = ssc.codec.defer<FailureReason>(() => ssc.codec.defineEnum({ Trapped: null, OutOfFuel: null, LimitExceeded: null, StorageFull: null, Aborted: null, Other: ssc.codec.u8 }));

export type Message = { recipient: string | null, emailAddress: string | null, is_pinned: boolean, settings: Settings, limit: number | null };
export const MessageCodec: ssc.Codec<Message> = ssc.codec.defer<Message>(() => ssc.codec.defineStruct({ recipient: ssc.codec.defineOption(ssc.codec.text), emailAddress: ssc.codec.defineOption(ssc.codec.text), is_pinned: ssc.codec.bool, settings: SettingsCodec, limit: ssc.codec.defineOption(ssc.codec.u8) }, { recipient: { aliases: ["to"] }, is_pinned: { getDefault: () => false }, settings: { getDefault: () => createSettingsDefault() }, limit: { getDefault: () => ssc.codec.refuseDefault() } }));

export type Profile = { name: string };
export const ProfileCodec: ssc.Codec<Profile> = ssc.codec.defer<Profile>(() => ssc.codec.defineStruct({ name: ssc.codec.text }));

export type Score = [number];
export const ScoreCodec: ssc.Codec<Score> = ssc.codec.defer<Score>(() => ssc.codec.defineTuple(ssc.codec.u8));

export type Settings = { state: State, scores: Array<Score>, counts: Map<string, bigint>, children: Array<Settings> };
export const SettingsCodec: ssc.Codec<Settings> = ssc.codec.defer<Settings>(() => ssc.codec.defineStruct({ state: StateCodec, scores: ssc.codec.defineFixedArray(ScoreCodec, 2), counts: ssc.codec.defineMap(ssc.codec.text, ssc.codec.u64), children: ssc.codec.defineArray(SettingsCodec) }, { state: { getDefault: () => createStateDefault() }, scores: { getDefault: () => Array.from({ length: 2 }, () => createScoreDefault()) }, counts: { getDefault: () => new Map() }, children: { getDefault: () => [] } }));

export type State = "Open" | { Empty: Array<null> } | { Pair: [number] } | "Skipped";
export const StateCodec: ssc.Codec<State> = ssc.codec.defer<State>(() => ssc.codec.defineEnum({ Open: null, Empty: ssc.codec.defineFixedArray(ssc.codec.unit, 0), Pair: ssc.codec.defineTuple(ssc.codec.u8), Skipped: null }, { Open: { aliases: ["Created"] }, Empty: { aliases: ["Nothing"] } }));

export type Tags = Array<[string, Profile]>;
export const TagsCodec: ssc.Codec<Tags> = ssc.codec.defer<Tags>(() => ssc.codec.defineArray(ssc.codec.defineTuple(ssc.codec.text, ProfileCodec)));

function createSettingsDefault(): unknown {
  return ({ state: createStateDefault(), scores: Array.from({ length: 2 }, () => createScoreDefault()), counts: new Map(), children: [] });
}

function createScoreDefault(): unknown {
  return [0];
}

function createStateDefault(): unknown {
  return "Open";
}

/** Builds calls of a `Probe` service, for `Client.update` and `Client.query`. */
export class ProbeCalls {
  readonly #service: string;

  constructor(service: string) {
    this.#service = service;
  }

  checkNames(value: [Profile, Tags, ssc.CborValue, Account, ssc.CborValue]): ssc.Call<"query", null> {
    return {
      kind: "query",
      service: this.#service,
      method: "check_names",
      argument: [ssc.codec.defineTuple(ProfileCodec, TagsCodec, ssc.codec.any, AccountCodec, ssc.codec.any).encode(value)],
      reply: ssc.codec.unit,
    };
  }

  checkBuiltinNames(value: Device): ssc.Call<"query", null> {
    return {
      kind: "query",
      service: this.#service,
      method: "check_builtin_names",
      argument: [DeviceCodec.encode(value)],
      reply: ssc.codec.unit,
    };
  }

  checkOptions(value: Message): ssc.Call<"query", null> {
    return {
      kind: "query",
      service: this.#service,
      method: "check_options",
      argument: [MessageCodec.encode(value)],
      reply: ssc.codec.unit,
    };
  }
}
