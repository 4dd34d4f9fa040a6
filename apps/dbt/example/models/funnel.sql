{{ config(materialized='table') }}

with recursive steps as (
    select user_id, step, happened
    from {{ ref('user_events') }} join {{ ref('funnel_steps') }} using (name)
),

reached as (
    select user_id, step, min(happened) as happened from steps where step = 1 group by all
    union all
    select steps.user_id, steps.step, min(steps.happened)
    from reached
    join steps on steps.user_id = reached.user_id and steps.step = reached.step + 1 and steps.happened >= reached.happened
    group by all
)

select step, name, count(user_id) as users
from {{ ref('funnel_steps') }} left join reached using (step)
group by all
