{{ config(materialized='incremental', incremental_strategy='new_rows', unique_key='user_id') }}

with arrived as (
    select user_id, happened as started, happened as ended, 1 as events
    from {{ source('app', 'events') }}
    where user_id is not null and {{ new_rows(source('app', 'events')) }}
),

spans as (
    select * from arrived
    {% if is_incremental() %}
    -- A late event can join two sessions, so the new events are merged with all the sessions that their users have.
    union all
    select user_id, started, ended, events from {{ this }} where user_id in (select user_id from arrived)
    {% endif %}
),

marked as (
    select *,
        coalesce(started - max(ended) over earlier > interval 30 minute, row_number() over earlier = 1) as is_first
    from spans
    window earlier as (partition by user_id order by started rows between unbounded preceding and 1 preceding)
),

numbered as (
    select *, count(*) filter (is_first) over (partition by user_id order by started) as session_number
    from marked
)

select user_id, session_number, min(started) as started, max(ended) as ended, sum(events)::bigint as events
from numbered
group by all
