// The replies of the API, as far as the page reads them. Durations are in seconds.

/** @typedef {Record<string, string>} Labels */
/** @template T @typedef {{data: T, warnings?: string[], infos?: string[]}} Reply */

/** @typedef {[number, string | {count: string, sum: string, buckets?: [number, string, string, string][]}]} Point */
/** @typedef {{metric?: Labels, value?: Point, histogram?: Point, values?: Point[], histograms?: Point[]}} Series */
/** @typedef {{fragment: string, node?: string, joined?: boolean, fragments: number, seconds: number, steps: number, series: number, hedges: number, networkBytes: number}} Run */
/** @typedef {{series: number, shards: number, fragments: number, networkBytes: number, cachedSteps: number, joinedSteps: number, hedges: number, stages?: Run[]}} Work */
/** @typedef {{timings: {evalTotalTime: number}, fanout: Work}} Stats */
/** @typedef {({resultType: "vector" | "matrix", result: Series[]} | {resultType: "scalar" | "string", result: Point}) & {stats: Stats}} Answer */
/** @typedef {{op: string, where: string, detail: string, steps: number, fragment?: string, notes?: string[], inputs?: Stage[]}} Stage */

/** @typedef {{labels: Labels, annotations: Labels, state: string, activeAt: string, value: string}} Alert */
/**
 * @typedef {{name: string, query: string, labels: Labels, lastError?: string, evaluationTime: number, lastEvaluation: string,
 *   state?: string, duration?: number, annotations?: Labels}} Rule A recording rule has no state.
 */
/**
 * @typedef {{name: string, file: string, tenant?: string, node: string, phase: string, rules: Rule[],
 *   interval: number, evaluationTime: number, lastEvaluation: string, cpuSeconds: number}} Group
 */

/**
 * @typedef {{name: string, requests: number, cpuSeconds: number, tenant?: string,
 *   title?: string, panel?: string, panelTitle?: string, query?: string}} Cost
 */
/** @typedef {Record<"queries" | "clients" | "dashboards" | "panels", Cost[]>} Costs */
/** @typedef {{path: string, query: string, client: string, user: string, tenant?: string, seconds: number, background?: boolean}} RunningQuery */
/** @typedef {{name: string, series: number, lastRead?: number, cpuSeconds: number}} BilledMetric */
/** @typedef {{series: number, cpuSeconds: number, since: number, unreadSeries: number, lastUnnamedRead?: number, metrics: BilledMetric[]}} Bill */
/** @typedef {{name: string, activeSeries: number, samples: number, queries: number, cpuSeconds: number, refusals: Record<string, number>}} Tenant */
/** @typedef {{name: string, value: number}} Count */
/** @typedef {"seriesCountByMetricName" | "seriesCountByJob" | "labelValueCountByLabelName"} CountList */
/** @typedef {Record<CountList, Count[]> & {headStats: {numSeries: number}}} Tally */

/** @typedef {{shard: number, serving: boolean, leader: boolean, lagSeconds?: number, problem?: string, stalled?: boolean}} Replica */
/** @typedef {{name: string, zone: string, reachable: boolean, replicas: Replica[]}} Store */
/**
 * @typedef {{cluster: string, node: string, nodeProblem?: string, shards: number, stores: Store[], settings: {values: Labels | null},
 *   silentQueryNodes?: string[], alertProblems?: Record<string, string[]>}} Cluster
 */

export {};
