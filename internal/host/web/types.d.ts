// What the host sends to the family's page: boardTile, moment and tileValue in home.go, and api.Series.

export interface Tile {
  name: string;
  room?: string;
  label: string;
  as: "switch" | "slider" | "buttons" | "field" | "time" | "reading" | "picture" | "chart";
  from?: string;
  set?: string;
  shows?: string;
  sends?: string;
  optional?: boolean;
  traced?: boolean;
  why?: boolean;
  locked?: boolean;
  unit?: string;
  digits?: number;
  on?: string;
  off?: string;
  min?: number;
  max?: number;
  step?: number;
  choices?: { label: string; json: string }[];
}

export interface Board {
  version: string;
  name: string;
  tiles: Tile[];
}

export interface Value {
  json?: string;
  fields?: Record<string, string>;
  seq?: number;
  read_at?: number;
  stopped?: boolean;
  stuck?: boolean;
  // The page sets this itself, while no host can tell it the value.
  unknown?: boolean;
}

export interface Entrance {
  name: string;
  addrs?: string[];
  relayed?: string[];
  away?: boolean;
  holds?: boolean;
}

export interface Now {
  moment: { board: string; pace: number; values: Record<string, Value> | null; hosts: Entrance[]; address?: string };
  body?: string;
  clock: number;
  role: string;
  visitor: boolean;
  screen?: boolean;
}

// What the host sends to a screen: screen.go and screen_values.go.

export interface ScreenLine {
  session?: string;
  name?: string;
  held?: HeldDisplay[];
  tenure?: number;
  values?: ScreenValue[];
  earlier?: ScreenValue;
}

export interface HeldDisplay {
  name: string;
  label: string;
  tenure: number;
  after: number;
}

export interface ScreenValue {
  seq: number;
  time?: number;
  again?: boolean;
  missed?: number;
  parts: ScreenPart[];
}

export interface ScreenPart {
  name?: string;
  text?: string;
  is_time?: boolean;
  picture?: string;
  type?: string;
}

// A sight is all that the family's view showed at one time.
export interface Sight {
  board: Board;
  role: string;
  visitor: boolean;
  values: Record<string, Value>;
  at: number;
}

export interface Series {
  since: string;
  end: string;
  points: { time: string; key?: string; field?: string; value: number; min: number; max: number }[];
  step: number;
  more?: boolean;
  kept_since?: string;
}

// A face is the part of a tile that shows its value. beside goes next to the label, and below under it.
export interface Face {
  beside?: HTMLElement;
  below?: HTMLElement;
  show(value: Value): void;
  close?(): void;
}

export type FaceMaker = (tile: Tile, send: (json: string) => Promise<boolean>) => Face;

declare global {
  interface Window {
    trustedTypes?: { createPolicy<Rules>(name: string, rules: Rules): { createScriptURL(address: string): string } };
  }
}

export interface TraceStep {
  time: string;
  component: string;
  kind: string;
  host?: string;
  says: string;
  cause_not_kept?: boolean;
  sides?: { name: string; steps?: TraceStep[] }[];
}

export interface Trace {
  time: string;
  summary: string;
  steps: TraceStep[];
}

export interface Traces {
  values: Trace[];
  stops: Trace[];
  waits?: { component: string; why: string }[];
  standings?: { name: string; why?: string }[];
  labels?: Record<string, string>;
  untraced?: number;
  partial?: boolean;
}
